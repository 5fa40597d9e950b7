package org.keelfs.hdfs.router;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.SortedMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcRequestHeaderProto;
import org.apache.hadoop.thirdparty.protobuf.CodedInputStream;
import org.apache.hadoop.thirdparty.protobuf.CodedOutputStream;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.netty.ProcessRuntime;
import org.keelfs.core.tls.NodeTls;
import org.keelfs.hdfs.link.LinkEndpoint;
import org.keelfs.hdfs.link.LinkFrame;
import org.keelfs.hdfs.rpc.MethodHeaderCache;
import org.keelfs.hdfs.rpc.StateIds;
import org.keelfs.metadata.api.proto.OpenSession;
import org.slf4j.LoggerFactory;

/** One event loop of a router, with its clients and its own link to each server. Threads share nothing. */
final class RouterThread implements CallForwarder.Servers {
    private static final long MAX_ROUTER_REQUEST_BYTES = 256 << 20;
    /**
     * A busy thread polls its sockets only this often. Waking threads for each call, here and on the server, costs more than the
     * calls themselves (journal/0442-cpu-per-routed-call.md).
     */
    private static final long BUSY_POLL_INTERVAL_NANOS = 500_000;
    /** A thread is busy if this many clients have called within one check period. Fewer clients get no added latency. */
    private static final int MIN_BUSY_SESSION_COUNT = 32;

    private final EventLoop eventLoop;
    private final boolean loggingLinks;
    private final int serverThreadIndex;

    /** Positive, and different for each address in a client's configuration. */
    private final int routerId;

    private final ServerSelector selector;
    private final CallForwarder forwarder;
    private final SaslRelay saslRelay;
    private final RequestBudget budget;
    private final ArrivalPositions arrivalPositions = new ArrivalPositions();
    private final RouterSpec spec;
    private final IntFunction<ServerLink> linkFactory;

    /** By server index. A removed server's link stays, and connects no more. */
    private final List<ServerLink> links = new ArrayList<>();

    private final MethodHeaderCache methodHeaders = new MethodHeaderCache();
    private final Queue<ClientConnection> unflushedClients = new ArrayDeque<>();
    /** The connections that are not read until memory is free. */
    private final SequencedSet<ClientConnection> blockedClients = new LinkedHashSet<>();

    private final Runnable pauseTask = this::pauseUntilNextPoll;
    private Map<Integer, NodeAddress> servers = Map.of();
    private long periodNumber;
    private int activeSessionCount;
    private boolean busy;
    /** The same for all threads, so that their calls share the server's journal rounds. */
    private long nextPollNanos;

    private boolean pauseScheduled;
    private long nextSessionId;
    private boolean hadClientWithoutRetryCount;

    RouterThread(EventLoop eventLoop, RouterSpec spec, @Nullable NodeTls tls, int index, int serverThreadIndex) {
        this.eventLoop = eventLoop;
        // All threads see the same events, and a warm-up's ephemeral router sees no real server.
        loggingLinks = index == 0 && spec.address().getPort() != 0;
        this.serverThreadIndex = serverThreadIndex;
        routerId = spec.ownServerIndex() - ServerSelector.NONE + 1;
        this.spec = spec;
        selector = new ServerSelector(0);
        forwarder = new CallForwarder(System::nanoTime, this, selector, spec.ownServerIndex());
        saslRelay = new SaslRelay(selector, this::getLink);
        budget = new RequestBudget(MAX_ROUTER_REQUEST_BYTES / spec.threadCount());
        linkFactory = serverIndex -> new ServerLink(this, spec, tls, serverIndex);
        updateLinks();
    }

    void start() {
        eventLoop
                .scheduleWithFixedDelay(this::runChecks, 0, CallForwarder.CHECK_INTERVAL.toNanos(), NANOSECONDS)
                .addListener(timer -> {
                    if (!timer.isCancelled() && !eventLoop.isShuttingDown()) {
                        LoggerFactory.getLogger(RouterThread.class)
                                .error("Halting: a periodic check failed", timer.cause());
                        Runtime.getRuntime().halt(ProcessRuntime.HALT_EXIT_CODE);
                    }
                });
    }

    EventLoop getEventLoop() {
        return eventLoop;
    }

    boolean isLoggingLinks() {
        return loggingLinks;
    }

    @Nullable
    NodeAddress findServerAddress(int serverIndex) {
        return servers.get(serverIndex);
    }

    int getServerThreadIndex() {
        return serverThreadIndex;
    }

    ServerSelector getSelector() {
        return selector;
    }

    CallForwarder getForwarder() {
        return forwarder;
    }

    SaslRelay getSaslRelay() {
        return saslRelay;
    }

    ArrivalPositions getArrivalPositions() {
        return arrivalPositions;
    }

    MethodHeaderCache getMethodHeaders() {
        return methodHeaders;
    }

    boolean hadClientWithoutRetryCount() {
        return hadClientWithoutRetryCount;
    }

    Session addSession(ClientConnection client, OpenSession identity) {
        Session session = new Session(nextSessionId++, identity, client, budget.openAccount(identity.getUser()));
        forwarder.addSession(session);
        return session;
    }

    void addCall(RoutedCall call) {
        hadClientWithoutRetryCount |= call.retryCount < 0;
        if (call.session.lastActivePeriod != periodNumber) {
            call.session.lastActivePeriod = periodNumber;
            activeSessionCount++;
        }
        forwarder.addCall(call);
    }

    /** The client is flushed after the current read of a link or a client, or after the current check. */
    void addUnflushedClient(ClientConnection client) {
        unflushedClients.add(client);
    }

    void addBlockedClient(ClientConnection client) {
        blockedClients.add(client);
    }

    void flushClients() {
        while (!unflushedClients.isEmpty()) {
            unflushedClients.remove().flushResponses();
        }
        if (busy && !pauseScheduled) {
            pauseScheduled = true;
            nextPollNanos = Math.ceilDiv(System.nanoTime(), BUSY_POLL_INTERVAL_NANOS) * BUSY_POLL_INTERVAL_NANOS;
            eventLoop.execute(pauseTask);
        }
    }

    @Override
    public void openSession(int serverIndex, Session session) {
        LinkEndpoint link = getLink(serverIndex);
        link.sendMessage(LinkFrame.OPEN, session.id, session.identity);
        int windowBytes =
                Objects.requireNonNull(selector.findState(serverIndex)).getRequestWindowBytes();
        session.requestWindows.put(
                serverIndex, new RequestWindow(link, serverIndex, session.id, windowBytes, this::encodeAttempt));
    }

    @Override
    public void closeSession(int serverIndex, Session session) {
        links.get(serverIndex).getEndpoint().sendEmptyFrame(LinkFrame.CLOSE, session.id);
    }

    @Override
    public void sendCall(int serverIndex, RoutedCall call) {
        call.session.requestWindows.get(serverIndex).sendCall(call);
    }

    private byte[] encodeAttempt(RoutedCall call) {
        return call.attemptNumber == 0 && call.kind != RoutedCall.Kind.CHANGE ? call.request : addAttemptFields(call);
    }

    /** Returns a copy of the request with fields appended to its header, where they override earlier values. */
    private byte[] addAttemptFields(RoutedCall call) {
        byte[] request = call.request;
        long stateId = call.retryCount < 0
                ? call.session.connectionId
                : StateIds.encodeStateId(routerId, call.arrivalPosition);
        byte[] fields = RpcRequestHeaderProto.newBuilder()
                .setRetryCount(call.attemptNumber)
                .setStateId(stateId)
                .setTraceInfo(StateIds.encodeAge(call.ageMillis))
                .buildPartial()
                .toByteArray();
        try {
            CodedInputStream input = CodedInputStream.newInstance(request);
            int headerBytes = input.readRawVarint32();
            int headerStart = input.getTotalBytesRead();
            int restBytes = request.length - headerStart - headerBytes;
            int newHeaderBytes = headerBytes + fields.length;
            byte[] copy =
                    new byte[CodedOutputStream.computeUInt32SizeNoTag(newHeaderBytes) + newHeaderBytes + restBytes];
            CodedOutputStream output = CodedOutputStream.newInstance(copy);
            output.writeUInt32NoTag(newHeaderBytes);
            output.writeRawBytes(request, headerStart, headerBytes);
            output.writeRawBytes(fields);
            output.writeRawBytes(request, request.length - restBytes, restBytes);
            return copy;
        } catch (IOException e) {
            throw new IllegalStateException("a request header that was parsed before is malformed", e);
        }
    }

    private LinkEndpoint getLink(int serverIndex) {
        return links.get(serverIndex).getEndpoint();
    }

    private void pauseUntilNextPoll() {
        links.forEach(ServerLink::flushFrames);
        LockSupport.parkNanos(nextPollNanos - System.nanoTime());
        pauseScheduled = false;
    }

    private void updateLinks() {
        SortedMap<Integer, NodeAddress> current = spec.servers().getServers();
        if (current.equals(servers)) {
            return;
        }
        servers = current;
        while (links.size() <= current.lastKey()) {
            links.add(linkFactory.apply(links.size()));
        }
        for (int index = 0; index < links.size(); index++) {
            if (current.containsKey(index)) {
                selector.addServer(index);
            } else {
                selector.removeServer(index);
            }
            links.get(index).setAddress(current.get(index));
        }
    }

    private void runChecks() {
        updateLinks();
        busy = activeSessionCount >= MIN_BUSY_SESSION_COUNT;
        activeSessionCount = 0;
        periodNumber++;
        links.forEach(link -> link.checkLink(CallForwarder.CHECK_INTERVAL));
        arrivalPositions.recordCheck(selector.getPosition(selector.findActiveServer()));
        forwarder.checkCalls();
        saslRelay.sendWaitingSteps();
        for (int remainingCount = blockedClients.size(); remainingCount > 0; remainingCount--) {
            blockedClients.removeFirst().decodeInput();
        }
        flushClients();
    }
}
