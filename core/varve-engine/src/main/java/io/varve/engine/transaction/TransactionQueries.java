package io.varve.engine.transaction;

import io.varve.engine.catalog.Databases;
import io.varve.engine.catalog.PageScan;
import io.varve.engine.index.Family;
import io.varve.engine.state.JournalRecords;
import io.varve.engine.state.Keys;
import io.varve.engine.state.Query;
import io.varve.protocol.v1.BatchPage;
import io.varve.protocol.v1.ListBatches;
import io.varve.protocol.v1.ListTransactions;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.TransactionPage;

/** Reads transactions and their journals. */
public final class TransactionQueries {
    private TransactionQueries() {}

    public static Response getTransaction(Query query, Request request) {
        query.requireWholeLog();
        return TransactionState.load(
                        query.getView(), request, request.getGetTransaction().getId())
                .toResponse(query.getLeaseTimeMillis());
    }

    public static Response listTransactions(Query query, Request request) {
        query.requireWholeLog();
        Databases.getDatabase(query.getView(), request.getDatabase());
        ListTransactions list = request.getListTransactions();
        long timeMillis = query.getLeaseTimeMillis();
        String name = request.getDatabase();
        byte[] afterKey = new TransactionKey(name, list.getAfterId()).encodeKey();
        PageScan scan = new PageScan(
                query,
                Family.OPEN_TRANSACTIONS,
                Keys.getPrefixEnd(afterKey),
                Keys.getPrefixEnd(Keys.encode(name)),
                list.getLimit());
        TransactionPage.Builder page = TransactionPage.newBuilder();
        while (scan.next()) {
            TransactionState transaction =
                    new TransactionState(name, TransactionState.OPEN.parseValue(scan.getValue()));
            scan.addEntry(transaction.toDescriptor(timeMillis), page::addTransactions);
        }
        return Response.newBuilder()
                .setTransactionPage(page.setHasMore(scan.finishPage()))
                .build();
    }

    public static Response listBatches(Query query, Request request) {
        query.requireWholeLog();
        ListBatches list = request.getListBatches();
        TransactionState transaction = TransactionState.load(query.getView(), request, list.getTransactionId());
        transaction.requireOpen();
        TransactionKey key = transaction.key;
        PageScan scan = new PageScan(
                query,
                Family.JOURNALS,
                key.encodeBatchKey(0, list.getFirstIndex()),
                key.encodeWritersPrefix(),
                list.getLimit());
        BatchPage.Builder page = BatchPage.newBuilder();
        while (scan.next()) {
            scan.addEntry(
                    JournalRecords.toMessage(
                            Journals.ENTRIES.parseValue(scan.getValue()).getBatch()),
                    page::addBatches);
        }
        return Response.newBuilder()
                .setBatchPage(page.setHasMore(scan.finishPage()))
                .build();
    }
}
