package io.varve.verify.simulation;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import com.google.common.base.Throwables;
import io.varve.testkit.Trace;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;
import org.slf4j.helpers.MessageFormatter;

/**
 * Diverts the log messages of simulated processes to their trace. A future captures an exception before it can escape
 * its task, so a log message is often the only evidence of a defect.
 */
final class LogInterceptor extends TurboFilter {
    /** Injected faults cause only cancellations and Varve's own exception types. */
    private static final Pattern JDK_EXCEPTION = Pattern.compile("\\bjava\\.[\\w.]+(?<!Cancellation)(Exception|Error)");

    private static boolean isInstalled;

    static synchronized void installOnce() {
        if (!isInstalled) {
            ((LoggerContext) LoggerFactory.getILoggerFactory()).addTurboFilter(new LogInterceptor());
            isInstalled = true;
        }
    }

    @Override
    public FilterReply decide(
            @Nullable Marker marker,
            Logger logger,
            Level level,
            @Nullable String format,
            Object @Nullable [] arguments,
            @Nullable Throwable error) {
        Trace trace = Trace.getCurrent();
        if (trace == null || format == null || !logger.getName().startsWith("io.varve.")) {
            return FilterReply.NEUTRAL;
        }
        String message = trace.getCurrentProcess() + " " + level + " "
                + MessageFormatter.basicArrayFormat(format, arguments)
                + (error == null ? "" : ": " + Throwables.getStackTraceAsString(error));
        if (level.isGreaterOrEqual(Level.ERROR)
                || JDK_EXCEPTION.matcher(message).find()) {
            trace.addViolation("UNEXPECTED_EXCEPTION", message);
        } else {
            trace.recordEvent(format.hashCode(), () -> message);
        }
        return FilterReply.DENY;
    }
}
