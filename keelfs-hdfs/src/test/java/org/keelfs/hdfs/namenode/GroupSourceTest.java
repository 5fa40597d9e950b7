package org.keelfs.hdfs.namenode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GroupSourceTest {
    @TempDir
    Path directory;

    @Test
    void readsAGroupFileAsPeopleTypeIt() throws IOException {
        Path file = Files.writeString(
                directory.resolve("groups"),
                "\uFEFF# staff\r\nlab:x:10:bob, alice\r\n\r\n seq ops : alice \nother:x:11:alicia\nempty:x:12:");

        assertThat(GroupSource.readFileGroups(file, "alice")).containsExactlyInAnyOrder("lab", "seq ops");
    }

    @Test
    void namesAMalformedLine() throws IOException {
        Path file = Files.writeString(directory.resolve("groups"), "lab:alice\nadmins alice\n");

        assertThatIOException()
                .isThrownBy(() -> GroupSource.readFileGroups(file, "alice"))
                .withMessageContaining("line 2");
    }

    @Test
    void asksTheOperatingSystemWithTheNameAsText() throws Exception {
        assertThat(GroupSource.readSystemGroups("root")).contains("root");
        assertThatIOException().isThrownBy(() -> GroupSource.readSystemGroups("--help"));
    }

    @Test
    void failsForAUserWhomTheNameServiceDoesNotReturn() {
        assertThatIOException()
                .isThrownBy(() -> GroupSource.readSystemGroups("no such user"))
                .withMessageContaining("name service");
    }
}
