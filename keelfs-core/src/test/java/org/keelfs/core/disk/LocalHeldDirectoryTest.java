package org.keelfs.core.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A rename replaces a path as a mount does, and needs no privilege. */
class LocalHeldDirectoryTest {
    private final LocalDisk disk = new LocalDisk();

    @TempDir
    private Path parent;

    private Path root;
    private Path movedRoot;
    private LocalHeldDirectory held;

    @BeforeEach
    void holdDirectory() throws IOException {
        root = Files.createDirectory(parent.resolve("data"));
        movedRoot = parent.resolve("moved");
        held = disk.holdDirectory(root);
    }

    @AfterEach
    void releaseDirectory() throws IOException {
        held.close();
    }

    @Test
    void reachesTheSameDirectoryAfterItsPathIsReplaced() throws IOException {
        assertThat(held.isReplaced()).isFalse();
        Files.move(root, movedRoot);
        Files.writeString(Files.createDirectory(root).resolve("state"), "other");

        assertThat(held.isReplaced()).isTrue();
        assertThat(held.exists(root.resolve("state"))).isFalse();
        assertThat(held.delete(root.resolve("state"))).isFalse();
        held.lockDirectory(root).close();
        held.replaceFile(root.resolve("state"), "own".getBytes(UTF_8));
        held.createDirectories(root.resolve("log", "empty"));
        assertThat(held.delete(root.resolve("log", "empty"))).isTrue();
        Files.writeString(held.getDescriptorPath().resolve("audit"), "entry");

        assertThat(held.list(root)).containsExactly("audit", "lock", "log", "state");
        assertThat(held.getSize(root.resolve("state"))).isEqualTo(3);
        assertThat(held.getSpace(root).capacityBytes()).isPositive();
        assertThat(movedRoot.resolve("state")).hasContent("own");
        assertThat(movedRoot.resolve("log")).isEmptyDirectory();
        assertThat(disk.list(root)).containsExactly("state");
        assertThat(root.resolve("state")).hasContent("other");
    }

    @Test
    void isReplacedOnlyWhileItsPathIsMissing() throws IOException {
        Files.move(root, movedRoot);
        assertThat(held.isReplaced()).isTrue();

        Files.createSymbolicLink(root, movedRoot);
        assertThat(held.isReplaced()).isFalse();
    }

    @Test
    void isReplacedIfAHeldSubdirectoryIs() throws IOException {
        Path log = Files.createDirectory(root.resolve("log"));
        try (HeldDirectory heldLog = held.holdDirectory(log)) {
            assertThat(held.isReplaced()).isFalse();
            Files.move(log, movedRoot);
            Files.createDirectory(log);

            heldLog.replaceFile(log.resolve("segment"), new byte[1]);

            assertThat(held.isReplaced()).isTrue();
            assertThat(log).isEmptyDirectory();
        }
    }

    @Test
    void reachesHeldSubdirectoriesAfterTheirParentIsReplaced() throws IOException {
        Path blocks = Files.createDirectories(root.resolve("blocks", "0"));
        Path trash = Files.createDirectory(root.resolve("trash"));
        held.holdSubdirectories(List.of(blocks, trash));
        Files.move(root.resolve("blocks"), movedRoot);
        Files.writeString(Files.createDirectories(blocks).resolve("second"), "other");

        held.replaceFile(blocks.resolve("first"), new byte[1]);
        held.replaceFile(blocks.resolve("second"), new byte[2]);
        assertThat(held.list(blocks)).containsExactly("first", "second");
        assertThat(held.getSize(blocks.resolve("second"))).isEqualTo(2);
        held.rename(blocks.resolve("first"), trash.resolve("first"));
        assertThat(held.delete(blocks.resolve("second"))).isTrue();

        assertThat(held.isReplaced()).isTrue();
        assertThat(trash.resolve("first")).hasSize(1);
        assertThat(movedRoot.resolve("0")).isEmptyDirectory();
        assertThat(disk.list(blocks)).containsExactly("second");
        assertThat(blocks.resolve("second")).hasContent("other");
    }

    @Test
    void refusesASubdirectoryOnAnotherMount() throws IOException {
        Path link = Files.createSymbolicLink(root.resolve("blocks"), Path.of("/proc"));

        assertThatIOException()
                .isThrownBy(() -> held.holdSubdirectories(List.of(link)))
                .withMessageContaining(link + " is on another mount");
    }

    @Test
    void namesTheWholePathInErrors() throws IOException {
        Path file = root.resolve("file");
        assertThatThrownBy(() -> held.open(file, Disk.OpenMode.READ))
                .isInstanceOf(NoSuchFileException.class)
                .hasMessage(file.toString());
        assertThatThrownBy(() -> disk.holdDirectory(file))
                .isInstanceOf(NoSuchFileException.class)
                .hasMessage(file.toString());
        Files.createFile(file);
        assertThatThrownBy(() -> held.open(file, Disk.OpenMode.CREATE_NEW))
                .isInstanceOf(FileAlreadyExistsException.class)
                .hasMessage(file.toString());
    }

    @Test
    void refusesASecondLockUnderAnotherPath() throws IOException {
        try (var _ = held.lockDirectory(root)) {
            Files.move(root, movedRoot);

            assertThatIOException().isThrownBy(() -> disk.lockDirectory(movedRoot));
        }
    }

    @Test
    void refusesPathsOutsideAndCallsAfterItsRelease() throws IOException {
        assertThatIllegalArgumentException().isThrownBy(() -> held.exists(movedRoot));

        held.close();

        assertThatIOException().isThrownBy(() -> held.createDirectories(root.resolve("log")));
    }
}
