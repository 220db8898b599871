package io.varve.storage;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A store whose settings {@code varve store check} reports. Implementing it is optional. */
public interface InspectableStore extends ObjectStore {
    /** Reads the settings that affect Varve. The future never fails: an unreadable setting is {@code UNCHECKED}. */
    CompletableFuture<List<StoreFinding>> inspectSettings();
}
