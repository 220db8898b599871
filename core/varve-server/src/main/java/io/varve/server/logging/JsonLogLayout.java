package io.varve.server.logging;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.LayoutBase;
import ch.qos.logback.core.OutputStreamAppender;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import com.google.gson.Gson;
import com.google.gson.JsonObject;
import java.nio.charset.StandardCharsets;
import org.slf4j.LoggerFactory;

/** Formats an event as one flat JSON object. Logback's JsonEncoder nests key-value pairs in an array of objects. */
public final class JsonLogLayout extends LayoutBase<ILoggingEvent> {
    private static final Gson GSON = new Gson();

    /** Makes the appenders of the root logger use this layout. */
    public static void installLayout() {
        Logger root = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
        LayoutWrappingEncoder<ILoggingEvent> encoder = new LayoutWrappingEncoder<>();
        encoder.setLayout(new JsonLogLayout());
        encoder.setCharset(StandardCharsets.UTF_8);
        root.iteratorForAppenders().forEachRemaining(appender -> {
            if (appender instanceof OutputStreamAppender<ILoggingEvent> streamAppender) {
                streamAppender.setEncoder(encoder);
            }
        });
    }

    @Override
    public String doLayout(ILoggingEvent event) {
        JsonObject json = new JsonObject();
        json.addProperty("time", event.getInstant().toString());
        json.addProperty("level", event.getLevel().toString());
        json.addProperty("logger", event.getLoggerName());
        json.addProperty("message", event.getFormattedMessage());
        if (event.getKeyValuePairs() != null) {
            event.getKeyValuePairs().forEach(pair -> json.add(pair.key, GSON.toJsonTree(pair.value)));
        }
        if (event.getThrowableProxy() != null) {
            json.addProperty("exception", ThrowableProxyUtil.asString(event.getThrowableProxy()));
        }
        return json + "\n";
    }
}
