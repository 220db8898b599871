package io.varve.engine.transaction;

import com.google.common.collect.Streams;
import io.varve.engine.catalog.Databases;
import io.varve.engine.catalog.PageBudget;
import io.varve.engine.format.JournalEntry;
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
        TransactionKey key = new TransactionKey(
                request.getDatabase(), request.getGetTransaction().getId());
        return TransactionState.load(query.getView(), key).toResponse(query.getShardTimeMillis());
    }

    public static Response listTransactions(Query query, Request request) {
        query.requireWholeLog();
        Databases.getDatabase(query.getView(), request.getDatabase());
        ListTransactions list = request.getListTransactions();
        long timeMillis = query.getShardTimeMillis();
        PageBudget budget = new PageBudget(list.getLimit());
        TransactionPage.Builder page = TransactionPage.newBuilder();
        TransactionState.scanOpen(query.getView(), request.getDatabase(), list.getAfterId())
                .map(transaction -> transaction.toDescriptor(timeMillis))
                .takeWhile(budget::tryAdd)
                .forEach(page::addTransactions);
        return Response.newBuilder()
                .setTransactionPage(page.setHasMore(budget.isExceeded()))
                .build();
    }

    public static Response listBatches(Query query, Request request) {
        query.requireWholeLog();
        ListBatches list = request.getListBatches();
        TransactionKey key = new TransactionKey(request.getDatabase(), list.getTransactionId());
        TransactionState.load(query.getView(), key).requireOpen();
        PageBudget budget = new PageBudget(list.getLimit());
        BatchPage.Builder page = BatchPage.newBuilder();
        Streams.stream(Journals.scanEntries(query.getView(), key, list.getFirstIndex()))
                .map(JournalEntry::getBatch)
                .takeWhile(budget::tryAdd)
                .forEach(page::addBatches);
        return Response.newBuilder()
                .setBatchPage(page.setHasMore(budget.isExceeded()))
                .build();
    }
}
