package io.varve.tools.verify;

import io.varve.cli.command.ExitCodes;
import io.varve.cli.command.Subcommand;
import io.varve.cli.output.Fields;
import io.varve.verify.check.CheckReport;
import java.io.IOException;
import java.util.Locale;

/** The base of commands that check a history. */
abstract class VerdictCommand extends Subcommand {
    /** Prints the counts to stdout and the violations to stderr, and returns whether there is none. */
    final boolean printVerdict(CheckReport report) throws IOException {
        report.violations()
                .forEach(violation -> getInvocation().printMessage(violation.kind() + ": " + violation.message()));
        printResult(new Fields()
                .add("violation_count", report.violationCount())
                .add("call_count", report.callCount())
                .add("acknowledged_count", report.acknowledgedCount())
                .add("replayed_count", report.replayedCount())
                .add("rejected_count", report.rejectedCount())
                .add("uncertain_count", report.uncertainCount())
                .add("open_count", report.openCount())
                .add("fault_count", report.faultCount())
                .addRows(
                        "uncertain_causes",
                        report.uncertainCounts().entrySet(),
                        cause -> new Fields()
                                .add("cause", cause.getKey().toLowerCase(Locale.ROOT))
                                .add("count", cause.getValue())));
        if (report.violationCount() > 0) {
            setExitCode(ExitCodes.FAILED);
        }
        return report.violationCount() == 0;
    }
}
