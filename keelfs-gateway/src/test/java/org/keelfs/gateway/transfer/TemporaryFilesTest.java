package org.keelfs.gateway.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.apache.hadoop.fs.FilterFileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.security.AccessControlException;
import org.junit.jupiter.api.Test;
import org.keelfs.sim.junit.ExpectedToFail;

/** The user loses write access to the directory during an upload. Each retry stands for one minute. */
class TemporaryFilesTest {
    private int attemptCount;

    @Test
    void deletesTheFileWhenThePermissionReturns() {
        assertThat(isDeletedAfterDenials(60)).isTrue();
    }

    @Test
    void limitsTheAttemptsThatAreDenied() {
        isDeletedAfterDenials(Integer.MAX_VALUE);

        assertThat(attemptCount).isEqualTo(61);
    }

    @Test
    @ExpectedToFail(
            value =
                    "An upload leaves its temporary file if its user loses write access to the directory for over an hour",
            failure = "deletes the file when the permission returns after two hours")
    void deletesTheFileWhenThePermissionReturnsAfterTwoHours() {
        assertThat(isDeletedAfterDenials(120))
                .as("deletes the file when the permission returns after two hours")
                .isTrue();
    }

    private boolean isDeletedAfterDenials(int denialCount) {
        FilterFileSystem fileSystem = new FilterFileSystem() {
            @Override
            public boolean delete(Path path, boolean recursive) throws IOException {
                if (++attemptCount <= denialCount) {
                    throw new AccessControlException("Permission denied");
                }
                return true;
            }
        };
        TemporaryFiles.deleteOrRetry(fileSystem, new Path("/run/.1._COPYING_"), Runnable::run, 0);
        return attemptCount > denialCount;
    }
}
