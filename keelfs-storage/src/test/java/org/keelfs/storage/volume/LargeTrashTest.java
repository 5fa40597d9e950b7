package org.keelfs.storage.volume;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.keelfs.core.disk.Disk;
import org.keelfs.sim.Simulation;

/** A day of 70 deletes a second, whose entries do not fit in the heap of a node or of this test. */
class LargeTrashTest {
    private static final int ENTRY_COUNT = 6_000_000;
    private static final int LENGTH = 100;

    private final List<Path> deletedFiles = new ArrayList<>();
    private int listingCount;
    private int entryCount = ENTRY_COUNT;
    private String damagedName = "";

    @Test
    void loadsAndPurgesOldestFirstWithoutHoldingOrRelistingTheEntries() throws IOException {
        Trash trash = createTrash();

        trash.loadEntries();
        for (int count = 0; count < 3; count++) {
            assertThat(trash.purgeEntries(LENGTH, 0)).isOne();
        }

        assertThat(deletedFiles)
                .extracting(file -> file.getFileName().toString())
                .containsExactly(formatName(1), formatName(2), formatName(3));
        assertThat(trash.getUsedBytes()).isEqualTo((ENTRY_COUNT - 3L) * LENGTH);
        assertThat(listingCount).isEqualTo(2);
    }

    @Test
    void purgesBeyondAnEntryWithADamagedInode() throws IOException {
        entryCount = 3;
        damagedName = formatName(1);
        Trash trash = createTrash();
        trash.loadEntries();

        assertThat(trash.purgeEntries(Long.MAX_VALUE, 0)).isEqualTo(2);
        assertThat(trash.getUsedBytes()).isZero();
    }

    private Trash createTrash() {
        Disk disk = (Disk)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Disk.class}, this::answerDiskCall);
        return new Trash(
                disk,
                new Simulation(1).getNode("storage-0").start().getClock(),
                0,
                Path.of("/trash"),
                Duration.ofDays(1));
    }

    @SuppressWarnings("unchecked")
    private Object answerDiskCall(Object disk, Method method, Object[] arguments) throws Throwable {
        return switch (method.getName()) {
            case "visitNames" -> {
                listingCount++;
                for (long index = 0; index < entryCount; index++) {
                    // The factor is prime, so this is a permutation.
                    String name = formatName(1 + index * 1_000_003 % entryCount);
                    if (deletedFiles.isEmpty() || !deletedFiles.contains(Path.of("/trash", name))) {
                        ((Consumer<String>) arguments[1]).accept(name);
                    }
                }
                yield null;
            }
            case "exists" -> true;
            case "getSize" -> {
                if (((Path) arguments[0]).endsWith(damagedName)) {
                    throw new FileSystemException(damagedName, null, "Structure needs cleaning");
                }
                yield (long) LENGTH;
            }
            case "delete" -> deletedFiles.add((Path) arguments[0]);
            default -> InvocationHandler.invokeDefault(disk, method, arguments);
        };
    }

    private static String formatName(long deletedAtMillis) {
        return deletedAtMillis + "-" + new ReplicaName(deletedAtMillis, 1, LENGTH, ReplicaName.Kind.FINALIZED);
    }
}
