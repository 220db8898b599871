package io.varve.trino;

import static com.google.common.base.Preconditions.checkState;

import io.trino.spi.Plugin;
import io.trino.spi.connector.Connector;
import io.trino.spi.connector.ConnectorContext;
import io.trino.spi.connector.ConnectorFactory;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/** Registers the connector {@code varve}, which reads typed tables. docs/trino.md describes it. */
public final class VarvePlugin implements Plugin, ConnectorFactory {
    @Override
    public Iterable<ConnectorFactory> getConnectorFactories() {
        return List.of(this);
    }

    @Override
    public String getName() {
        return "varve";
    }

    @Override
    public Connector create(String catalogName, Map<String, String> properties, ConnectorContext context) {
        // Only some queries need Arrow's native memory, and a missing option must not wait for the first of them.
        checkState(
                ByteBuffer.class.getModule().isOpen("java.nio", getClass().getModule()),
                "The Varve connector needs the line --add-opens=java.base/java.nio=ALL-UNNAMED in Trino's jvm.config");
        return new VarveConnector(
                CatalogConfig.parseProperties(properties),
                new TypeMapper(context.getTypeManager().getTypeOperators()));
    }
}
