package io.varve.cli.policy;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import io.varve.cli.output.Fields;
import io.varve.client.Policy;
import io.varve.node.options.DurationConverter;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The settings of a policy, as options and in results. */
final class PolicyOptions {
    private static final String FOREVER = "forever";
    private static final String UNLIMITED = "unlimited";

    private enum Compaction {
        AUTO,
        OFF
    }

    @Option(
            names = "--retain",
            paramLabel = "DURATION",
            converter = RetentionConverter.class,
            description = "Expires each untagged version this long after it was replaced, such as 30d, or 'forever'.")
    private @Nullable Duration retention;

    @Option(
            names = "--compact",
            paramLabel = "MODE",
            description = "'auto' merges the small blocks of typed tables; 'off' does not.")
    private @Nullable Compaction compaction;

    @Option(
            names = "--max-bytes",
            paramLabel = "SIZE",
            converter = ByteQuotaConverter.class,
            description = "The quota on each database's stored bytes, such as 10GB or 1.5TiB, or 'unlimited'.")
    private @Nullable Long maxBytes;

    @Option(
            names = "--max-commit-rate",
            paramLabel = "N",
            converter = QuotaConverter.class,
            description = "The quota on each database's commits per second, or 'unlimited'.")
    private @Nullable Long maxCommitRate;

    @Option(
            names = "--read-only",
            description = "Refuses commits, restores, new tags and new transactions, and stops automatic compaction.")
    private boolean isReadOnly;

    @Option(names = "--read-write", description = "Ends --read-only.")
    private boolean isReadWrite;

    Policy toPolicy() {
        checkArgument(!(isReadOnly && isReadWrite), "Expected at most one of --read-only and --read-write");
        Policy policy = new Policy(
                retention,
                compaction == null ? null : compaction == Compaction.AUTO,
                maxBytes,
                maxCommitRate,
                (isReadOnly || isReadWrite) ? isReadOnly : null);
        checkArgument(
                !policy.equals(Policy.EMPTY),
                "Expected at least one of --retain, --compact, --max-bytes, --max-commit-rate, --read-only and --read-write");
        checkArgument(maxCommitRate == null || maxCommitRate > 0, "--max-commit-rate is 0; expected at least 1");
        return policy;
    }

    static Fields addSettings(Fields fields, Policy policy) {
        Boolean isAutomatic = policy.autoCompaction();
        Duration retention = policy.retention();
        return fields.add("retain", retention == null ? null : formatRetention(retention))
                .add("compact", isAutomatic == null ? null : isAutomatic ? Compaction.AUTO : Compaction.OFF)
                .add("max_bytes", formatQuota(policy.maxBytes()))
                .add("max_commit_rate", formatQuota(policy.maxCommitRate()))
                .add("read_only", policy.readOnly());
    }

    private static String formatRetention(Duration retention) {
        if (retention.equals(Policy.FOREVER)) {
            return FOREVER;
        }
        for (String unit : List.of("d", "h", "m", "s")) {
            long unitMillis = new DurationConverter().convert(1 + unit).toMillis();
            if (retention.toMillis() % unitMillis == 0) {
                return retention.toMillis() / unitMillis + unit;
            }
        }
        return retention.toMillis() + "ms";
    }

    private static @Nullable Object formatQuota(@Nullable Long quota) {
        return quota != null && quota == Policy.UNLIMITED ? UNLIMITED : quota;
    }

    static final class RetentionConverter implements ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            return text.equals(FOREVER) ? Policy.FOREVER : new DurationConverter().convert(text);
        }
    }

    static final class ByteQuotaConverter implements ITypeConverter<Long> {
        private static final String UNIT_PREFIXES = "KMGTP";
        private static final Pattern SIZE = Pattern.compile("(\\d+(?:\\.\\d+)?) ?(?:([KMGTP])(I?)B|B)?");

        @Override
        public Long convert(String text) {
            if (text.equals(UNLIMITED)) {
                return Policy.UNLIMITED;
            }
            Matcher size = SIZE.matcher(Ascii.toUpperCase(text));
            if (!size.matches()) {
                throw new TypeConversionException(
                        "'" + text + "' is not a quota; expected a size such as 500, 10GB or 1.5TiB, or 'unlimited'");
            }
            int exponent = size.group(2) == null ? 0 : UNIT_PREFIXES.indexOf(size.group(2)) + 1;
            BigDecimal unitBytes =
                    BigDecimal.valueOf("I".equals(size.group(3)) ? 1024 : 1000).pow(exponent);
            try {
                return new BigDecimal(size.group(1))
                        .multiply(unitBytes)
                        .toBigInteger()
                        .longValueExact();
            } catch (ArithmeticException e) {
                throw new TypeConversionException("'" + text + "' is more than " + Long.MAX_VALUE + " bytes");
            }
        }
    }

    static final class QuotaConverter implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            if (text.equals(UNLIMITED)) {
                return Policy.UNLIMITED;
            }
            Long quota = Longs.tryParse(text);
            if (quota == null || quota < 0) {
                throw new TypeConversionException(
                        "'" + text + "' is not a quota; expected a non-negative integer or 'unlimited'");
            }
            return quota;
        }
    }
}
