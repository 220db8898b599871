package io.varve.storage;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** An adapter whose connections can lead to different servers, as after a change of a DNS record. */
public interface ConnectionAffinity {
    /** Gives {@code requests} a store whose consecutive requests use one connection, for as long as the server keeps it open. */
    <T> CompletableFuture<T> runOnOneConnection(Function<ObjectStore, CompletableFuture<T>> requests);
}
