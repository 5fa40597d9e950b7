package org.keelfs.test.blackbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.keelfs.test.blackbox.checker.Findings;
import org.keelfs.test.blackbox.workload.LoadParameters;

class BlackBoxIT {
    @Test
    void keepsEveryPromiseThroughOneRoundOfFaults(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        Findings findings = LocalRun.runAndCheck(
                new RunDirectory(directory),
                1,
                new LoadParameters(1, Duration.ofMillis(50), List.of((short) 3), false),
                /* hasS3Clients= */ false,
                /* checksRefusalTimes= */ false);

        assertThat(findings.getViolations().keySet())
                .as("%s%n%s", directory, findings.formatReport())
                .isEmpty();
        assertThat(List.of(
                        "calls: NAMESPACE_CHANGE OK",
                        "calls: FILE_STREAM OK",
                        "calls: FILE_READ OK",
                        "whole answers checked: GO GET",
                        "whole answers checked: RUST GET",
                        "whole answers checked: DEFAULTS GET_PREFIX_CHECKSUM",
                        "closed blocks checked",
                        "copies of current blocks checked",
                        "blocks that needed repair before a deadline"))
                .as(findings.formatReport())
                .allMatch(name -> findings.getCount(name) > 0, "was exercised");
    }
}
