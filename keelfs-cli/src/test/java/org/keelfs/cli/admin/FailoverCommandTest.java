package org.keelfs.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.admin.proto.ServerStatus;

class FailoverCommandTest {
    private static final ServerStatus PREVIOUS = createStatus("metadata-0", 1);

    @Test
    void repeatsHandoverWhenThePreviousServerIsElectedAgain() throws IOException {
        ServerStatus current = FailoverCommand.repeatUntilActive(
                PREVIOUS,
                "metadata-1",
                active -> createStatus(active.getEpoch() == 1 ? "metadata-0" : "metadata-1", active.getEpoch() + 1));

        assertThat(current).isEqualTo(createStatus("metadata-1", 3));
    }

    @Test
    void failsWhenTheSuccessorLosesEveryElection() {
        assertThatIOException()
                .isThrownBy(() -> FailoverCommand.repeatUntilActive(
                        PREVIOUS, "metadata-1", active -> createStatus("metadata-0", active.getEpoch() + 1)))
                .withMessage("metadata-1 lost 3 elections, and metadata-0 is active");
    }

    private static ServerStatus createStatus(String server, long epoch) {
        return ServerStatus.newBuilder().setServer(server).setEpoch(epoch).build();
    }
}
