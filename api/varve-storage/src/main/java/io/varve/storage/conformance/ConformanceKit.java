package io.varve.storage.conformance;

import io.varve.storage.ObjectStore;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Checks an adapter against the {@link ObjectStore} contract. The store must be healthy. It need not be empty: each
 * check works under its own random prefix and deletes what it wrote.
 */
public final class ConformanceKit {
    private ConformanceKit() {}

    public static List<ConformanceCheck> getChecks() {
        return Stream.of(
                        ReadChecks.CHECKS,
                        WriteChecks.CHECKS,
                        ListChecks.CHECKS,
                        DeleteChecks.CHECKS,
                        ConcurrencyChecks.CHECKS)
                .flatMap(List::stream)
                .toList();
    }

    /** Runs every check and returns the failures by check name. An empty map means that all passed. */
    public static Map<String, AssertionError> runChecks(ObjectStore store) {
        Map<String, AssertionError> failures = new LinkedHashMap<>();
        for (ConformanceCheck check : getChecks()) {
            try {
                check.verifyStore(store);
            } catch (AssertionError e) {
                failures.put(check.getName(), e);
            }
        }
        return failures;
    }
}
