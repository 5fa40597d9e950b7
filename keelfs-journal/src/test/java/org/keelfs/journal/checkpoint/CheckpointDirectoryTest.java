package org.keelfs.journal.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.disk.LocalDisk;

/** Damaged inodes, on which every operation fails, as on ext4. */
class CheckpointDirectoryTest {
    @TempDir
    Path directory;

    @Test
    void storesCheckpointsThatShareAChunkWithADamagedInode() throws IOException {
        writeCheckpoint(CheckpointDirectory.open(new LocalDisk(), directory), 1, "shared");
        CheckpointDirectory store = openWithDamagedInode("shared.chunk");
        assertThatThrownBy(() -> store.verify(1)).isInstanceOf(FileSystemException.class);

        writeCheckpoint(store, 2, "shared");

        assertThat(store.getTrimTransactionId()).isEqualTo(1);
        CheckpointDirectory restarted = openWithDamagedInode("shared.chunk");
        restarted.verify(2);
        writeCheckpoint(restarted, 3, "other");
        writeCheckpoint(restarted, 4, "other");
        assertThat(directory.resolve("shared.replacement")).doesNotExist();
    }

    @Test
    void ignoresACheckpointWithADamagedInodeAndKeepsItsChunks() throws IOException {
        CheckpointDirectory original = CheckpointDirectory.open(new LocalDisk(), directory);
        writeCheckpoint(original, 1, "first");
        writeCheckpoint(original, 2, "second");

        CheckpointDirectory store = openWithDamagedInode("000000000000000002.checkpoint");
        store.removeAbandonedChunks();

        assertThat(store.getNewestTransactionId()).isEqualTo(1);
        assertThat(store.getTrimTransactionId()).isZero();
        assertThat(directory.resolve("second.chunk")).exists();
    }

    @Test
    void skipsATemporaryFileWithADamagedInode() throws IOException {
        Files.createFile(directory.resolve("9.tmp"));

        assertThat(openWithDamagedInode("9.tmp").getNewestTransactionId()).isZero();
    }

    private static void writeCheckpoint(CheckpointDirectory store, long transactionId, String key) throws IOException {
        store.write(new Checkpoint(transactionId, ByteString.EMPTY, List.of(key)), ByteString::copyFromUtf8);
    }

    private CheckpointDirectory openWithDamagedInode(String fileName) throws IOException {
        Path file = directory.resolve(fileName);
        InvocationHandler handler = (proxy, method, arguments) -> {
            if (Arrays.asList(arguments).contains(file)) {
                throw new FileSystemException(file.toString(), null, "Structure needs cleaning");
            }
            return method.isDefault()
                    ? InvocationHandler.invokeDefault(proxy, method, arguments)
                    : method.invoke(new LocalDisk(), arguments);
        };
        Disk disk = (Disk) Proxy.newProxyInstance(Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, handler);
        return CheckpointDirectory.open(disk, directory);
    }
}
