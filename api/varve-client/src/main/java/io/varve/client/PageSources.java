package io.varve.client;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.varve.client.Listing.Page;
import io.varve.client.Listing.PageSource;
import io.varve.protocol.v1.BlockPage;
import io.varve.protocol.v1.DatabaseDescriptor;
import io.varve.protocol.v1.EstimateRelease;
import io.varve.protocol.v1.HistoryPage;
import io.varve.protocol.v1.ListBlocks;
import io.varve.protocol.v1.ListDatabases;
import io.varve.protocol.v1.ListHistory;
import io.varve.protocol.v1.ListOffsets;
import io.varve.protocol.v1.ListPolicies;
import io.varve.protocol.v1.ListTables;
import io.varve.protocol.v1.ListTags;
import io.varve.protocol.v1.ListTransactions;
import io.varve.protocol.v1.PolicyDescriptor;
import io.varve.protocol.v1.ReleaseEstimatePage;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.TablePage;
import io.varve.protocol.v1.TransactionPage;
import java.util.List;
import java.util.function.Function;

/** The request and the continuation of each kind of listing. A page that has a successor is never empty. */
final class PageSources {
    private PageSources() {}

    static PageSource<TableInfo> listTables(Database database, ListTables query) {
        return limit -> database.startRead(
                Request.newBuilder().setListTables(query.toBuilder().setLimit(limit)), response -> {
                    TablePage page = response.getTablePage();
                    List<TableInfo> tables = Lists.transform(page.getTablesList(), TableInfo::new);
                    return newPage(
                            tables,
                            page.getHasMore(),
                            last -> listTables(
                                    database,
                                    query.toBuilder()
                                            .setAfterTable(last.getName())
                                            .build()));
                });
    }

    static PageSource<BlockInfo> listBlocks(Database database, ListBlocks query) {
        return limit -> database.startRead(
                Request.newBuilder().setListBlocks(query.toBuilder().setLimit(limit)), response -> {
                    BlockPage page = response.getBlockPage();
                    List<BlockInfo> blocks = Lists.transform(page.getBlocksList(), BlockInfo::new);
                    return newPage(
                            blocks,
                            page.getHasMore(),
                            last -> listBlocks(
                                    database,
                                    query.toBuilder()
                                            .setAfterBlockId(last.getId())
                                            .build()));
                });
    }

    static PageSource<VersionInfo> listHistory(Database database, ListHistory query) {
        return limit -> database.startRead(
                Request.newBuilder().setListHistory(query.toBuilder().setLimit(limit)), response -> {
                    HistoryPage page = response.getHistoryPage();
                    List<VersionInfo> versions = Lists.transform(page.getManifestsList(), VersionInfo::fromManifest);
                    return newPage(
                            versions,
                            page.getHasMore(),
                            last -> listHistory(database, continueAfter(query, last.version())));
                });
    }

    static PageSource<TransactionInfo> listTransactions(Database database, String afterId) {
        return limit -> database.startRead(
                Request.newBuilder()
                        .setListTransactions(ListTransactions.newBuilder()
                                .setAfterId(afterId)
                                .setLimit(limit)),
                response -> {
                    TransactionPage page = response.getTransactionPage();
                    return newPage(
                            Lists.transform(page.getTransactionsList(), TransactionInfo::fromDescriptor),
                            page.getHasMore(),
                            last -> listTransactions(database, last.id()));
                });
    }

    static PageSource<TagInfo> listTags(Database database, String afterName) {
        return limit -> database.startRead(
                Request.newBuilder()
                        .setListTags(
                                ListTags.newBuilder().setAfterName(afterName).setLimit(limit)),
                response -> newPage(
                        Lists.transform(response.getTagPage().getTagsList(), TagInfo::fromDescriptor),
                        response.getTagPage().getHasMore(),
                        last -> listTags(database, last.name())));
    }

    static PageSource<OffsetInfo> listOffsets(Database database, ListOffsets query) {
        return limit -> database.startRead(
                Request.newBuilder().setListOffsets(query.toBuilder().setLimit(limit)),
                response -> newPage(
                        Lists.transform(response.getOffsetPage().getOffsetsList(), OffsetInfo::fromDescriptor),
                        response.getOffsetPage().getHasMore(),
                        last -> listOffsets(
                                database,
                                query.toBuilder().setAfterName(last.name()).build())));
    }

    static PageSource<ReleaseEstimatePage> estimateRelease(Database database, EstimateRelease query) {
        return limit -> database.startRead(
                database.newTimedRequest().setEstimateRelease(query),
                response -> newPage(
                        List.of(response.getReleaseEstimate()),
                        !response.getReleaseEstimate().getContinuation().isEmpty(),
                        last -> estimateRelease(
                                database,
                                query.toBuilder()
                                        .clearExpiry()
                                        .setBeforeVersion(last.getHorizon())
                                        .setContinuation(last.getContinuation())
                                        .build())));
    }

    private static ListHistory continueAfter(ListHistory query, long version) {
        ListHistory.Builder next = query.toBuilder();
        return (query.getOldestFirst() ? next.setMinVersion(version + 1) : next.setMaxVersion(version - 1)).build();
    }

    static PageSource<DatabaseDescriptor> listDatabases(Dispatcher dispatcher, ListDatabases query) {
        return limit -> dispatcher.startRead(
                Request.newBuilder()
                        .setListDatabases(query.toBuilder().setLimit(limit))
                        .build(),
                response -> newPage(
                        response.getDatabasePage().getDatabasesList(),
                        response.getDatabasePage().getHasMore(),
                        last -> listDatabases(
                                dispatcher,
                                query.toBuilder()
                                        .setAfterDatabase(last.getName())
                                        .build())));
    }

    static PageSource<PolicyDescriptor> listPolicies(Database database, PolicyDescriptor after) {
        return limit -> database.startRead(
                Request.newBuilder()
                        .setListPolicies(
                                ListPolicies.newBuilder().setAfter(after).setLimit(limit)),
                response -> newPage(
                        response.getPolicyPage().getPoliciesList(),
                        response.getPolicyPage().getHasMore(),
                        last -> listPolicies(database, last)));
    }

    private static <T> Page<T> newPage(List<T> entries, boolean hasMore, Function<T, PageSource<T>> continuation) {
        return new Page<>(entries, hasMore ? continuation.apply(Iterables.getLast(entries)) : null);
    }
}
