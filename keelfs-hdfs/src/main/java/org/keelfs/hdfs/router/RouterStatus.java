package org.keelfs.hdfs.router;

/**
 * What a router, or one of its threads, is doing.
 *
 * @param reachesActiveServer whether every thread has a link to an active server
 * @param pendingCallCount the calls that are held, or await a server's answer
 */
public record RouterStatus(boolean reachesActiveServer, int pendingCallCount) {
    RouterStatus combineWith(RouterStatus other) {
        return new RouterStatus(
                reachesActiveServer && other.reachesActiveServer, pendingCallCount + other.pendingCallCount);
    }
}
