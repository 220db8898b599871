package io.varve.verify.history;

import java.util.List;

/** What a scan of the store found after reclamation had had time to finish. Each string describes one object. */
public record StoreAudit(List<String> damagedObjects, List<String> leakedObjects) implements Event {}
