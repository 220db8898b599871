package io.varve.bench.imports;

import io.varve.bench.load.BlockGenerator;
import io.varve.bench.report.Report;
import io.varve.client.Block;
import io.varve.client.Snapshot;
import io.varve.client.VarveClient;
import io.varve.client.VarveException;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks that each committed import is readable in full, byte for byte, and that nothing of any other is visible. */
final class ImportVerifier {
    private static final int MAX_MESSAGE_COUNT = 10;

    private enum Visibility {
        NONE,
        PARTIAL,
        COMPLETE
    }

    private final VarveClient client;
    private final ImportSpec spec;
    private final PrintWriter progress;
    private final BlockGenerator generator;

    ImportVerifier(VarveClient client, ImportSpec spec, PrintWriter progress) {
        this.client = client;
        this.spec = spec;
        this.progress = progress;
        this.generator = spec.newGenerator();
    }

    /** An import without a result had an owner that was killed before it could commit. */
    Report verifyImports(List<ImportWorker.Result> results) {
        progress.println("Verifying the imports");
        Map<Integer, ImportWorker.Result> resultsByIndex =
                results.stream().collect(Collectors.toMap(ImportWorker.Result::importIndex, result -> result));
        List<String> violations = IntStream.range(0, spec.importCount())
                .parallel()
                .boxed()
                .flatMap(index -> findViolation(index, resultsByIndex.get(index)).stream())
                .toList();
        List<String> errors = results.stream()
                .map(ImportWorker.Result::error)
                .filter(error -> !error.isEmpty())
                .toList();
        Stream.concat(violations.stream(), errors.stream())
                .limit(MAX_MESSAGE_COUNT)
                .forEach(progress::println);
        return new Report()
                .put("committed_count", results.size() - errors.size())
                .put("killed_count", spec.importCount() - results.size())
                .put("error_count", errors.size())
                .put("violation_count", violations.size());
    }

    private Optional<String> findViolation(int importIndex, ImportWorker.@Nullable Result result) {
        try {
            Visibility actual = readImport(importIndex);
            Visibility expected = result != null && result.error().isEmpty() ? Visibility.COMPLETE : Visibility.NONE;
            boolean isValid =
                    actual == expected || (result != null && result.uncertain() && actual == Visibility.COMPLETE);
            return isValid
                    ? Optional.empty()
                    : Optional.of("Import " + importIndex + " has visibility " + actual + "; expected " + expected);
        } catch (VarveException e) {
            return Optional.of("Import " + importIndex + " is unreadable: " + e.getMessage());
        }
    }

    private Visibility readImport(int importIndex) {
        Snapshot snapshot =
                client.getDatabase(spec.getDatabaseName(importIndex)).getSnapshot();
        String table = ImportSpec.getTableName(importIndex);
        if (snapshot.listTables().stream().noneMatch(info -> info.getName().equals(table))) {
            return Visibility.NONE;
        }
        int blockCount = 0;
        for (Block block : snapshot.scanBlocks(table)) {
            if (!Arrays.equals(block.getContent(), spec.createBlock(generator, importIndex, blockCount++))) {
                return Visibility.PARTIAL;
            }
        }
        return blockCount == spec.batchCount() * spec.blocksPerBatch() ? Visibility.COMPLETE : Visibility.PARTIAL;
    }
}
