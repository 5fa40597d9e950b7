package org.keelfs.metadata.namespace.service;

import com.google.protobuf.UnsafeByteOperations;
import org.keelfs.core.runtime.Clock;
import org.keelfs.core.token.BlockTokens;
import org.keelfs.metadata.api.BlockTokenSource;
import org.keelfs.metadata.api.ClientRequest.CheckAccess;
import org.keelfs.metadata.api.ClientRequest.GetAclStatus;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.api.ClientRequest.GetContentSummary;
import org.keelfs.metadata.api.ClientRequest.GetFileInfo;
import org.keelfs.metadata.api.ClientRequest.GetListing;
import org.keelfs.metadata.api.ClientRequest.GetPreferredBlockSize;
import org.keelfs.metadata.api.ClientRequest.IsFileClosed;
import org.keelfs.metadata.api.ClientRequest.ListOpenFiles;
import org.keelfs.metadata.api.ClientRequest.ReportBadBlocks;
import org.keelfs.metadata.namespace.NamespaceSettings;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.call.SliceScheduler;
import org.keelfs.metadata.namespace.call.SubtreeChecks;
import org.keelfs.metadata.namespace.location.CompactionPostponements;
import org.keelfs.metadata.namespace.location.PartialOpenLog;
import org.keelfs.metadata.namespace.location.PartialStreams;
import org.keelfs.metadata.namespace.location.ReaderLocations;
import org.keelfs.metadata.namespace.location.ReportProgress;
import org.keelfs.metadata.namespace.read.ConcurrentQueries;
import org.keelfs.metadata.namespace.read.OpenFileLister;
import org.keelfs.metadata.namespace.read.QueryCalls;

/** Wires the calls that read the tree and the locations of blocks. */
final class ReadHandlers {
    private final ConcurrentQueries concurrentQueries;
    private final ReaderLocations locations;

    ReadHandlers(
            CallHandlers handlers,
            CallSupport support,
            SubtreeChecks subtreeChecks,
            SliceScheduler scheduler,
            ReportProgress reports,
            BlockTokens tokens,
            Clock clock) {
        BlockTokenSource readTokens =
                block -> UnsafeByteOperations.unsafeWrap(tokens.issueShortReadToken(block.blockId()));
        locations = new ReaderLocations(
                support.state(), support.edits().getVersions(), support.locator(), reports, readTokens, clock);
        PartialOpenLog partialOpens = new PartialOpenLog(
                support.state().getPartialOpens(),
                support.edits(),
                support.configuration().get(NamespaceSettings.PARTIAL_OPEN_CAPACITY));
        PartialStreams partialStreams = new PartialStreams(support.state(), locations, partialOpens);
        QueryCalls queries = new QueryCalls(
                support,
                subtreeChecks,
                scheduler,
                locations,
                partialStreams,
                new CompactionPostponements(support),
                reports);
        concurrentQueries = new ConcurrentQueries(support, queries);
        handlers.addQuery(
                        GetBlockLocations.class,
                        (call, request) -> queries.getBlockLocations(call.getUser(), call.getContext(), request))
                .addQuery(
                        GetFileInfo.class,
                        (call, request) -> queries.getFileInfo(call.getUser(), call.getContext(), request))
                .addQuery(GetListing.class, queries::getListing)
                .addQuery(GetContentSummary.class, queries::getContentSummary)
                .addQuery(
                        GetPreferredBlockSize.class,
                        (call, request) -> queries.getPreferredBlockSize(call.getUser(), request))
                .addQuery(IsFileClosed.class, (call, request) -> queries.isFileClosed(call.getUser(), request))
                .addQuery(CheckAccess.class, (call, request) -> queries.checkAccess(call.getUser(), request))
                .addQuery(GetAclStatus.class, (call, request) -> queries.getAclStatus(call.getUser(), request))
                .addQuery(ListOpenFiles.class, new OpenFileLister(support, scheduler)::listOpenFiles)
                .addQuery(
                        ReportBadBlocks.class, (_, request) -> support.locator().verifyReplicas(request));
    }

    ReaderLocations getLocations() {
        return locations;
    }

    ConcurrentQueries getConcurrentQueries() {
        return concurrentQueries;
    }
}
