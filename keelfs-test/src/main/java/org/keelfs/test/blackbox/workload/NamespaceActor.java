package org.keelfs.test.blackbox.workload;

import static java.util.stream.Collectors.joining;

import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Options.Rename;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.io.IOUtils;
import org.jspecify.annotations.Nullable;
import org.keelfs.test.blackbox.history.Content;
import org.keelfs.test.blackbox.history.Reply;
import org.keelfs.test.blackbox.history.Reply.Outcome;
import org.keelfs.test.blackbox.history.Request;
import org.keelfs.test.blackbox.history.Request.Kind;
import org.keelfs.test.blackbox.workload.NamespaceDirectories.Directory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Changes and reads a few names that all namespace clients share. */
final class NamespaceActor implements Actor {
    private static final Logger LOG = LoggerFactory.getLogger(NamespaceActor.class);
    private static final List<String> SUBDIRECTORY_NAMES = List.of("/d0", "/d1", "/d2");
    private static final int FILES_PER_SUBDIRECTORY = 2;
    private static final int PERMISSION_COUNT = 512;

    private final RecordingClient client;
    private final NamespaceDirectories directories;
    private final RandomGenerator random;
    private @Nullable Closeable createdFile;
    private boolean wasLastOutcomeUnknown;

    NamespaceActor(RecordingClient client, NamespaceDirectories directories, RandomGenerator random) {
        this.client = client;
        this.directories = directories;
        this.random = random;
    }

    @Override
    public void runStep() throws InterruptedException {
        Directory directory = directories.drawDirectory(random);
        if (directory.isExhausted() && client.getClientType().retriesCalls()) {
            try {
                directories.replaceDirectory(client.getFileSystem(), directory.slot());
            } catch (IOException error) {
                LOG.warn("Cannot replace {}; a later step tries again", directory.path(), error);
            }
            return;
        }
        // A client sends few changes while its calls time out, which limits unknown outcomes.
        boolean isChange = !directory.isExhausted() && random.nextInt(wasLastOutcomeUnknown ? 8 : 2) == 0;
        Outcome outcome = sendRequest(isChange ? drawChange(directory) : drawRead(directory));
        wasLastOutcomeUnknown = outcome == Outcome.UNKNOWN;
        if (outcome == Outcome.OK || outcome == Outcome.REJECTED) {
            directory.callCount().incrementAndGet();
        } else {
            if (isChange && outcome == Outcome.UNKNOWN) {
                directory.unknownCount().incrementAndGet();
            }
            Thread.sleep(50);
        }
    }

    void sendRead() throws InterruptedException {
        sendRequest(drawRead(directories.drawDirectory(random)));
    }

    /** Reads the whole state of a directory. Returns whether every call was answered. */
    boolean listEverything(String directory) throws InterruptedException {
        boolean isAnswered = sendRequest(new Request(Kind.LIST, directory, "", "", 0, 0)) != Outcome.UNKNOWN;
        for (String name : SUBDIRECTORY_NAMES) {
            isAnswered &= sendRequest(new Request(Kind.LIST, directory, name, "", 0, 0)) != Outcome.UNKNOWN;
        }
        return isAnswered;
    }

    private Request drawRead(Directory directory) {
        return switch (random.nextInt(10)) {
            case 0 -> new Request(Kind.RENEW_LEASE, directory.path(), "", "", 0, 0);
            case 1, 2, 3 -> new Request(Kind.LIST, directory.path(), "", "", 0, 0);
            case 4, 5, 6 -> new Request(Kind.LIST, directory.path(), drawSubdirectory(), "", 0, 0);
            default -> new Request(Kind.STAT, directory.path(), drawFile(), "", 0, 0);
        };
    }

    private Request drawChange(Directory directory) {
        boolean isFile = random.nextInt(3) > 0;
        String name = isFile ? drawFile() : drawSubdirectory();
        Kind kind = switch (random.nextInt(8)) {
            case 0 -> Kind.REMOVE;
            case 1 -> Kind.SET_PERMISSION;
            case 2 -> Kind.RENAME;
            case 3 -> isFile ? Kind.RENAME_OVERWRITE : Kind.RENAME;
            default -> isFile ? Kind.MAKE_FILE : Kind.MAKE_DIRECTORY;
        };
        String destination = name;
        while (destination.equals(name)) {
            destination = isFile ? drawFile() : drawSubdirectory();
        }
        return new Request(kind, directory.path(), name, destination, random.nextInt(PERMISSION_COUNT), 0);
    }

    private String drawSubdirectory() {
        return SUBDIRECTORY_NAMES.get(random.nextInt(SUBDIRECTORY_NAMES.size()));
    }

    private String drawFile() {
        return drawSubdirectory() + "/f" + random.nextInt(FILES_PER_SUBDIRECTORY);
    }

    private Outcome sendRequest(Request request) throws InterruptedException {
        Reply reply = client.recordCall(request, fileSystem -> invoke(fileSystem, request));
        // Closing is a second call, which fails if another client has removed the file meanwhile.
        IOUtils.closeStream(createdFile);
        createdFile = null;
        return reply.outcome();
    }

    private Reply invoke(DistributedFileSystem fileSystem, Request request) throws IOException {
        Path path = new Path(request.subject() + request.name());
        Path destination = new Path(request.subject() + request.destination());
        FsPermission permission = new FsPermission((short) request.argument());
        switch (request.kind()) {
            case MAKE_DIRECTORY -> fileSystem.mkdir(path, permission);
            case MAKE_FILE ->
                createdFile = fileSystem.createNonRecursive(
                        path, permission, false, 4096, (short) 3, Content.BLOCK_BYTES, null);
            case SET_PERMISSION -> fileSystem.setPermission(path, permission);
            case RENAME -> fileSystem.rename(path, destination, Rename.NONE);
            case RENAME_OVERWRITE -> fileSystem.rename(path, destination, Rename.OVERWRITE);
            case REMOVE -> {
                return fileSystem.delete(path, true) ? Reply.OK : Reply.ofText(Outcome.REJECTED, "false");
            }
            case RENEW_LEASE ->
                fileSystem
                        .getClient()
                        .getNamenode()
                        .renewLease(fileSystem.getClient().getClientName(), null);
            case STAT -> {
                return describeEntries(fileSystem.getFileStatus(path));
            }
            case LIST -> {
                return describeEntries(fileSystem.listStatus(path));
            }
            default -> throw new IllegalArgumentException("not a namespace call: " + request);
        }
        return Reply.OK;
    }

    private static Reply describeEntries(FileStatus... entries) {
        return Reply.ofText(
                Outcome.OK,
                Arrays.stream(entries)
                        .map(entry -> entry.getPath().getName() + "="
                                + entry.getPermission().toShort())
                        .collect(joining(",")));
    }
}
