package io.varve.server.logging;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.slf4j.LoggerFactory;

class AsyncLogTest {
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void blockedOutputDoesNotBlockTheCaller() throws InterruptedException {
        Logger logger = (Logger) LoggerFactory.getLogger(AsyncLogTest.class);
        logger.setAdditive(false);
        CompletableFuture<Void> unblocked = new CompletableFuture<>();
        BlockingQueue<String> messages = new LinkedBlockingQueue<>();
        AppenderBase<ILoggingEvent> output = new AppenderBase<>() {
            @Override
            protected void append(ILoggingEvent event) {
                unblocked.join();
                messages.add(event.getFormattedMessage());
            }
        };
        output.start();
        logger.addAppender(output);

        try (AsyncLog log = new AsyncLog(logger)) {
            for (int index = 0; index < 2 * AsyncLog.QUEUE_SIZE; index++) {
                logger.warn("event {}", index);
            }
            assertThat(messages).isEmpty();
            unblocked.complete(null);
            assertThat(messages.take()).isEqualTo("event 0");
            assertThat(messages.take()).isEqualTo("event 1");
        }
    }
}
