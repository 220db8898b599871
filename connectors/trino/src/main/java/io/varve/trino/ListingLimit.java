package io.varve.trino;

import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ConnectorSession;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps a metadata query from opening every database. Trino either asks for the tables of all schemas at once, or lists the schemas
 * and then asks for each. A query that names its schemas has no limit. Nor has the lookup of a table by name, because a listing would take
 * its error for an absent table. Thread-safe.
 */
final class ListingLimit {
    static final int MAX_DATABASE_COUNT = 100;

    /** For each query that has listed the schemas: those that it has opened since. */
    private final Map<String, Set<String>> schemasByQuery = new ConcurrentHashMap<>();

    void recordListing(ConnectorSession session) {
        schemasByQuery.putIfAbsent(session.getQueryId(), ConcurrentHashMap.newKeySet());
    }

    /** Throws if the query of {@code session} may not open {@code names} too. */
    void recordOpening(ConnectorSession session, Set<String> names) {
        Set<String> opened = schemasByQuery.get(session.getQueryId());
        if (opened != null) {
            opened.addAll(names);
            if (opened.size() > MAX_DATABASE_COUNT) {
                throw new TrinoException(
                        StandardErrorCode.QUERY_REJECTED,
                        "A listing of tables or columns may open at most %d databases. Name the schema, as in table_schema = 'acme'"
                                .formatted(MAX_DATABASE_COUNT));
            }
        }
    }
}
