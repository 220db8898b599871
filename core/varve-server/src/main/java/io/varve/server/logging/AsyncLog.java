package io.varve.server.logging;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.Appender;
import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * Moves a logger's output to a thread of its own, so that a full pipe or a slow disk cannot stop an event loop. While the
 * output is blocked, events beyond {@link #QUEUE_SIZE} are dropped, those below WARN first.
 */
public final class AsyncLog implements AutoCloseable {
    static final int QUEUE_SIZE = 8192;

    private final List<AsyncAppender> queues = new ArrayList<>();

    AsyncLog(Logger logger) {
        for (Appender<ILoggingEvent> appender : ImmutableList.copyOf(logger.iteratorForAppenders())) {
            AsyncAppender queue = new AsyncAppender();
            queue.setContext(logger.getLoggerContext());
            queue.setQueueSize(QUEUE_SIZE);
            queue.setNeverBlock(true);
            queue.addAppender(appender);
            queue.start();
            logger.addAppender(queue);
            logger.detachAppender(appender);
            queues.add(queue);
        }
    }

    public static AsyncLog installAtRoot() {
        return new AsyncLog((Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME));
    }

    /** Writes the queued events, for at most a second, and ends the log. */
    @Override
    public void close() {
        queues.forEach(AsyncAppender::stop);
    }
}
