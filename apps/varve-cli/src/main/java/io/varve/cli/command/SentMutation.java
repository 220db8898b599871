package io.varve.cli.command;

import io.varve.client.Job;
import io.varve.client.RequestIdentity;
import io.varve.protocol.BranchNames;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** A job whose requests may have reached {@code cluster}. */
public record SentMutation(ClusterOptions cluster, Job job) {
    /** Returns the shell command that makes the outcome of {@code identity} final. */
    String formatResolveCommand(RequestIdentity identity) {
        String name = job.getDatabase().getName();
        String database = BranchNames.getDatabase(name);
        List<String> words = new ArrayList<>();
        if (BranchNames.isBranch(name)) {
            addOption(words, "--branch", BranchNames.getBranch(name));
        }
        if (identity.requestId() != null) {
            addOption(words, "--request-id", identity.requestId().toString());
        }
        if (identity.idempotencyKey() != null) {
            addOption(words, "--idempotency-key", identity.idempotencyKey());
        }
        addOption(words, "--endpoints", cluster.getEndpoints());
        if (!cluster.getClusterId().isEmpty()) {
            addOption(words, "--cluster-id", cluster.getClusterId());
        }
        words.addAll(cluster.getCredentialArguments());
        if (database.startsWith("-")) {
            words.addAll(List.of("--", database));
        } else {
            words.add(0, database);
        }
        return words.stream().map(SentMutation::quoteWord).collect(Collectors.joining(" ", "varve resolve ", ""));
    }

    private static void addOption(List<String> words, String name, String value) {
        words.addAll(value.startsWith("-") ? List.of(name + "=" + value) : List.of(name, value));
    }

    private static String quoteWord(String word) {
        return word.matches("[A-Za-z0-9_.,:/@-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
    }
}
