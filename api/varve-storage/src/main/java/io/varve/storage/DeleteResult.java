package io.varve.storage;

import java.util.Map;

/**
 * The result of a bulk delete.
 *
 * @param failures the error message for each key whose deletion is unconfirmed; every other key is deleted
 */
public record DeleteResult(Map<String, String> failures) {}
