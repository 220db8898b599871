package io.varve.bench.machines;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.bench.load.Window;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The durations of the windows that follow the main one, in their order. A window of duration zero is omitted. */
public record FaultWindows(Duration preemption, Duration pauseAndKill, Duration externalFaults) {
    public FaultWindows {
        checkDuration("--preempt-window", preemption, Duration.ofSeconds(1));
        checkDuration("--pause-kill-window", pauseAndKill, NodePauser.KILL_OFFSET.plusSeconds(1));
        checkDuration("--fault-window", externalFaults, Duration.ofSeconds(1));
    }

    /** Returns {@code mainWindow} and those that follow it. */
    List<MeasuredWindow> listWindows(Window mainWindow) {
        List<MeasuredWindow> windows = new ArrayList<>(List.of(new MeasuredWindow(Stage.WINDOW, mainWindow)));
        appendWindow(windows, Stage.PREEMPT_WINDOW, preemption);
        appendWindow(windows, Stage.PAUSE_KILL_WINDOW, pauseAndKill);
        appendWindow(windows, Stage.FAULT_WINDOW, externalFaults);
        return windows;
    }

    private static void appendWindow(List<MeasuredWindow> windows, Stage stage, Duration duration) {
        if (!duration.isZero()) {
            long startMicros = windows.get(windows.size() - 1).interval().endMicros();
            windows.add(new MeasuredWindow(
                    stage, new Window(startMicros, startMicros + TimeUnit.MICROSECONDS.convert(duration))));
        }
    }

    private static void checkDuration(String option, Duration duration, Duration minDuration) {
        checkArgument(
                duration.isZero() || duration.compareTo(minDuration) >= 0,
                "%s is %s ms; expected 0 or at least %s s",
                option,
                duration.toMillis(),
                minDuration.toSeconds());
    }
}
