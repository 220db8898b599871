package io.varve.trino;

import io.trino.spi.connector.ConnectorTransactionHandle;
import java.util.UUID;

/** Identifies a {@link VarveTransaction}, which exists only on the coordinator. */
public record VarveTransactionHandle(UUID id) implements ConnectorTransactionHandle {}
