package org.keelfs.metadata.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.CallOrigin;

class CallQueueTest {
    private final CallQueue<String> queue = new CallQueue<>(() -> 0);

    @Test
    void runsTheOldestChangeFirstAndEqualOnesInTheOrderOfArrival() {
        queue.addChange("new", createContext("ana", 1, 0), 0);
        queue.addChange("old", createContext("ana", 2, 3000), 0);
        queue.addChange("also new", createContext("ana", 3, 0), 0);
        queue.addChange("oldest", createContext("ana", 4, 3001), 0);

        assertThat(drainQueue()).containsExactly("oldest", "old", "new", "also new");
    }

    @Test
    void keepsTheOrderOfOneConnectionsChanges() {
        queue.addChange("delete", createContext("ana", 1, 100), 0);
        queue.addChange("create", createContext("ana", 1, 3000), 0);
        queue.addChange("other", createContext("ana", 2, 200), 0);
        assertThat(drainQueue()).containsExactly("other", "delete", "create");

        queue.addChange("other", createContext("ana", 2, 200), 0);
        queue.addChange("complete", createContext("ana", 1, 3000), 0);
        assertThat(drainQueue()).containsExactly("complete", "other");
    }

    @Test
    void letsNoAgeDelayAQueryOrAnotherUser() {
        for (int sessionId = 1; sessionId <= 100; sessionId++) {
            queue.addChange("backlog", createContext("ana", sessionId, CallOrigin.MAX_AGE_MILLIS), 0);
        }
        queue.addQuery("query", createContext("ana", 1, 0), 0);
        queue.addChange("other user", createContext("ben", 101, 0), 0);

        assertThat(drainQueue().subList(0, 3)).containsExactlyInAnyOrder("backlog", "query", "other user");
    }

    private static CallContext createContext(String user, long sessionId, int ageMillis) {
        return new CallContext(user, 1, sessionId, 0, 0, "host-1")
                .withOrigin(new CallOrigin(
                        0, 0, sessionId, 0, CallOrigin.NO_POSITION, ageMillis, CallOrigin.ANY_TARGET_VERSION));
    }

    private List<String> drainQueue() {
        List<String> calls = new ArrayList<>();
        while (!queue.isEmpty()) {
            queue.runSlice(calls::add);
        }
        return calls;
    }
}
