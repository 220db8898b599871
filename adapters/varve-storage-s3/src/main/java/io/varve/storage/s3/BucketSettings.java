package io.varve.storage.s3;

import io.varve.storage.StorageException;
import io.varve.storage.StoreFinding;
import io.varve.storage.StoreFinding.Verdict;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import software.amazon.awssdk.protocols.query.unmarshall.XmlElement;

/** Reads the bucket settings that can lose Varve's data or multiply its cost. */
final class BucketSettings {
    private static final Set<String> OFFLINE_STORAGE_CLASSES = Set.of("GLACIER", "DEEP_ARCHIVE");
    private static final Map<String, String> RISKS_BY_STORAGE_CLASS = Map.of(
            "ONEZONE_IA", "A rule moves objects to ONEZONE_IA, which loses them with one zone",
            "INTELLIGENT_TIERING",
                    "A rule moves objects to INTELLIGENT_TIERING. Its archive access tiers must stay off, because Varve cannot read from them");
    private static final Set<String> UNCONFIGURED_CODES = Set.of(
            "NoSuchLifecycleConfiguration",
            "ServerSideEncryptionConfigurationNotFoundError",
            "ObjectLockConfigurationNotFoundError");

    private record Assessment(Verdict verdict, String detail) {}

    private final S3Location location;
    private final BucketClient client;

    BucketSettings(S3Location location, BucketClient client) {
        this.location = location;
        this.client = client;
    }

    CompletableFuture<List<StoreFinding>> inspectSettings() {
        if (location.isDirectoryBucket()) {
            return CompletableFuture.completedFuture(List.of(
                    new StoreFinding("redundancy", Verdict.WARNING, "A directory bucket keeps its data in one zone"),
                    new StoreFinding(
                            "lifecycle",
                            Verdict.UNCHECKED,
                            "The zonal endpoint does not serve lifecycle rules. No rule may expire objects")));
        }
        List<CompletableFuture<StoreFinding>> findings = List.of(
                inspectSetting(
                        "lifecycle", "LifecycleConfiguration", "s3:GetLifecycleConfiguration", this::assessLifecycle),
                inspectSetting(
                        "versioning",
                        "VersioningConfiguration",
                        "s3:GetBucketVersioning",
                        BucketSettings::assessVersioning),
                inspectSetting(
                        "encryption",
                        "ServerSideEncryptionConfiguration",
                        "s3:GetEncryptionConfiguration",
                        this::assessEncryption),
                inspectSetting(
                        "object-lock",
                        "ObjectLockConfiguration",
                        "s3:GetBucketObjectLockConfiguration",
                        BucketSettings::assessObjectLock));
        return CompletableFuture.allOf(findings.toArray(CompletableFuture<?>[]::new))
                .thenApply(ignored ->
                        findings.stream().map(CompletableFuture::join).toList());
    }

    private CompletableFuture<StoreFinding> inspectSetting(
            String subresource, String rootName, String permission, Function<XmlElement, Assessment> assessor) {
        return client.sendRequest(requests -> requests.createBucketGet(subresource))
                .thenApply(response -> UNCONFIGURED_CODES.contains(S3Responses.findErrorCode(response))
                        ? new Assessment(Verdict.PASSED, "Not configured")
                        : assessor.apply(S3Responses.parseXml(response, rootName)))
                .exceptionally(failure -> new Assessment(
                        Verdict.UNCHECKED,
                        String.valueOf(StorageException.wrapFailure(permission, failure)
                                .getMessage())))
                .thenApply(assessment -> new StoreFinding(subresource, assessment.verdict(), assessment.detail()));
    }

    private Assessment assessLifecycle(XmlElement configuration) {
        for (XmlElement rule : configuration.getElementsByName("Rule")) {
            boolean expires = findElements(rule, "Expiration")
                    .anyMatch(expiration -> !(findText(expiration, "Days") + findText(expiration, "Date")).isEmpty());
            boolean archives = findElements(rule, "Transition")
                    .anyMatch(transition -> OFFLINE_STORAGE_CLASSES.contains(findText(transition, "StorageClass")));
            if ((expires || archives) && appliesToStore(rule)) {
                return new Assessment(
                        Verdict.FAILED,
                        "Rule '%s' %s objects that versions still reference. Remove it, or limit it to another prefix"
                                .formatted(findText(rule, "ID"), expires ? "deletes" : "archives"));
            }
        }
        return configuration.getElementsByName("Rule").stream()
                .filter(this::appliesToStore)
                .flatMap(rule -> findElements(rule, "Transition"))
                .flatMap(transition ->
                        Stream.ofNullable(RISKS_BY_STORAGE_CLASS.get(findText(transition, "StorageClass"))))
                .findFirst()
                .map(risk -> new Assessment(Verdict.WARNING, risk))
                .orElse(new Assessment(Verdict.PASSED, "No rule deletes or archives the store's objects"));
    }

    // Varve sets no tags, so a rule that requires one never matches.
    private boolean appliesToStore(XmlElement rule) {
        String rulePrefix = findText(rule, "Prefix");
        return findText(rule, "Status").equals("Enabled")
                && findElements(rule, "Tag")
                        .allMatch(tag -> findText(tag, "Key").isEmpty())
                && (rulePrefix.startsWith(location.prefix())
                        || location.prefix().startsWith(rulePrefix));
    }

    private static Assessment assessVersioning(XmlElement configuration) {
        return switch (findText(configuration, "Status")) {
            case "" -> new Assessment(Verdict.PASSED, "Never enabled");
            case "Suspended" ->
                new Assessment(
                        Verdict.WARNING,
                        "Versions from before the suspension stay readable and billed, also after an erasure, and each deletion leaves a delete marker."
                                + " Expire noncurrent versions and delete markers");
            default ->
                new Assessment(
                        Verdict.WARNING,
                        "Deleted data stays readable and billed, also after an erasure, and the stream record of a busy node gains up to 864,000 versions a day."
                                + " Expire noncurrent versions and delete markers");
        };
    }

    private Assessment assessEncryption(XmlElement configuration) {
        if (!location.encryptionHeaders().isEmpty()) {
            return new Assessment(Verdict.PASSED, "The store URI overrides the bucket's default");
        }
        String algorithm = findText(configuration, "SSEAlgorithm");
        return algorithm.startsWith("aws:kms")
                        && !findText(configuration, "BucketKeyEnabled").equals("true")
                ? new Assessment(
                        Verdict.WARNING,
                        algorithm
                                + " without a Bucket Key adds a billed, rate-limited KMS call to every read and write")
                : new Assessment(Verdict.PASSED, algorithm);
    }

    private static Assessment assessObjectLock(XmlElement configuration) {
        return findText(configuration, "Mode").isEmpty()
                ? new Assessment(Verdict.PASSED, "No default retention")
                : new Assessment(
                        Verdict.WARNING, "Deleted data cannot be erased until the default retention period ends");
    }

    /** Returns the text of the first descendant called {@code name}, or the empty string. */
    private static String findText(XmlElement parent, String name) {
        return findElements(parent, name)
                .findFirst()
                .map(XmlElement::textContent)
                .orElse("");
    }

    private static Stream<XmlElement> findElements(XmlElement parent, String name) {
        return parent.children().stream()
                .flatMap(child -> child.elementName().equals(name) ? Stream.of(child) : findElements(child, name));
    }
}
