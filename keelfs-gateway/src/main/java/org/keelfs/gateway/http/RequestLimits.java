package org.keelfs.gateway.http;

import java.time.Duration;
import java.util.Optional;
import org.apache.hadoop.ipc.RetriableException;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.keelfs.gateway.client.RequestRetries;

/**
 * Bounds the reads in progress, and separately the changes, the long polls and the open downloads, so that waiting ones block no read.
 * A connection has one request at a time, so the limit of connections bounds the queues.
 */
public final class RequestLimits extends Handler.Wrapper {
    private static final String PERMIT_ATTRIBUTE = "keelfs.permit";

    /** What a request holds. Used by that request's thread. */
    private static final class Permit {
        final DownloadBudget downloads;
        final ChangeBudget slots;
        Runnable release;

        Permit(DownloadBudget downloads, ChangeBudget slots, Runnable release) {
            this.slots = slots;
            this.downloads = downloads;
            this.release = release;
        }
    }

    private final FrontEndHandler frontEnd;
    private final PermitQueue reads;
    private final PermitQueue changes;
    private final PermitQueue longPolls;
    private final DownloadBudget downloads = new DownloadBudget();
    private final ChangeBudget runningChanges = new ChangeBudget(Duration.ofSeconds(30));
    private final ChangeBudget runningLongPolls = ChangeBudget.createForLongPolls();

    public RequestLimits(FrontEndHandler frontEnd, int maxRequestCount) {
        super(frontEnd);
        this.frontEnd = frontEnd;
        reads = new PermitQueue("reads", maxRequestCount);
        changes = new PermitQueue("changes", maxRequestCount);
        longPolls = new PermitQueue("long polls", maxRequestCount);
    }

    public static boolean isRead(Request request) {
        return HttpMethod.GET.is(request.getMethod()) || HttpMethod.HEAD.is(request.getMethod());
    }

    /**
     * Exchanges the permit of {@code request} for a share of the {@link DownloadBudget}. Call it before the first write of a body,
     * which blocks for as long as the client does not read.
     */
    public static void startDownload(Request request, String user, int blockCount) throws RetriableException {
        Permit permit = (Permit) request.getAttribute(PERMIT_ATTRIBUTE);
        Runnable release = permit.downloads.acquireShare(user, blockCount);
        permit.release.run();
        permit.release = release;
    }

    /** Exchanges the permit of a change or a long poll, which covers its authentication, for a slot of its {@link ChangeBudget}. */
    public static void startChange(Request request, String user) throws RetriableException {
        Permit permit = (Permit) request.getAttribute(PERMIT_ATTRIBUTE);
        Runnable release = permit.release;
        permit.release = () -> {};
        release.run();
        permit.release = permit.slots.acquireSlot(user);
        if (!isRead(request)) {
            RequestRetries.CURRENT.get().setRetryListener(permit.slots::recordClusterWait);
        }
    }

    @Override
    public boolean handle(Request request, Response response, Callback callback) {
        PermitQueue queue = !isRead(request) ? changes : frontEnd.isLongPoll(request) ? longPolls : reads;
        KeepAliveProbes.startProbes(request);
        Runnable task = () -> runRequest(queue, request, response, callback);
        if (queue.tryAcquire(() -> request.getContext().execute(task))) {
            task.run();
        }
        return true;
    }

    /** See {@link FrontEndHandler#ownsAllPaths}. */
    public boolean ownsAllPaths(Request request) {
        return frontEnd.ownsAllPaths(request);
    }

    public int getQueuedCount() {
        return reads.getQueuedCount() + changes.getQueuedCount() + runningChanges.getWaitingCount();
    }

    /** Describes a queue from which no request has started for {@code timeout}, if there is one. */
    public Optional<String> findStall(Duration timeout) {
        return reads.findStall(timeout)
                .or(() -> changes.findStall(timeout))
                .or(() -> runningChanges.findStall(timeout));
    }

    private void runRequest(PermitQueue queue, Request request, Response response, Callback callback) {
        Permit permit =
                new Permit(downloads, queue == longPolls ? runningLongPolls : runningChanges, queue::releasePermit);
        try {
            request.setAttribute(PERMIT_ATTRIBUTE, permit);
            var _ = frontEnd.handle(request, response, callback);
        } catch (RuntimeException | Error e) {
            callback.failed(e);
        } finally {
            permit.release.run();
        }
    }
}
