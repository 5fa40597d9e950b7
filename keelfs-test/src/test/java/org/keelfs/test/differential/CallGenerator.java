package org.keelfs.test.differential;

import static org.awaitility.Awaitility.await;
import static org.keelfs.test.differential.FileSystemCall.returnNothing;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.Options.Rename;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.XAttrSetFlag;
import org.apache.hadoop.fs.permission.AclEntry;
import org.apache.hadoop.fs.permission.FsAction;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.keelfs.test.differential.FileSystemCall.Query;

/** Draws calls, valid and invalid, on existing paths and on their neighbours. */
final class CallGenerator {
    static final String SUPERUSER = System.getProperty("user.name");
    static final List<String> USERS = List.of(SUPERUSER, "alice", "bob");
    static final int BLOCK_BYTES = 4096;

    /** The last two sort differently as UTF-8 and as UTF-16. */
    private static final List<String> NAMES = List.of(
            "a", "b", "A", "a b", " a", "a.b", "été", "e\u0301", "試料", "%41+#?", "...", "~", "\uFF5E", "\uD83E\uDDEC");

    private static final List<Integer> PERMISSIONS =
            List.of(0777, 0777, 0777, 0755, 0700, 0733, 0666, 0644, 0555, 0111, 0, 01777, 01770);
    private static final List<String> ATTRIBUTE_NAMES =
            List.of("user.a", "user.a", "user.été", "trusted.a", "system.a");
    private static final List<Integer> LENGTHS =
            List.of(0, 1, 511, 512, 513, 3000, BLOCK_BYTES, BLOCK_BYTES + 1, 2 * BLOCK_BYTES, 10_000);

    private final Random random;
    private final Path root;
    private List<Path> existingPaths = List.of();
    private String user = SUPERUSER;

    CallGenerator(long seed, Path root) {
        this.random = new Random(seed);
        this.root = root;
    }

    FileSystemCall drawCall(Collection<Path> paths) {
        existingPaths = new ArrayList<>(paths);
        user = random.nextInt(3) == 0 ? SUPERUSER : drawElement(USERS);
        return switch (random.nextInt(12)) {
            case 10, 11 -> drawAclCall(drawPath(5));
            case 0, 1, 2 -> drawCreation(drawPath(75));
            case 3, 4 -> drawTreeChange(drawPath(10));
            case 5 -> drawContentChange(drawPath(10));
            case 6, 7 -> drawAttributeCall(drawPath(10));
            default -> drawRead(drawPath(15));
        };
    }

    private FileSystemCall drawCreation(Path path) {
        FsPermission permission = drawPermission();
        boolean overwrite = random.nextBoolean();
        short replication = (short) (1 + random.nextInt(3));
        byte[] bytes = drawBytes(drawElement(LENGTHS));
        return switch (random.nextInt(6)) {
            case 0, 1 -> createCall(fs -> fs.mkdirs(path, permission), "mkdirs", path, permission);
            case 2 -> createCall(fs -> fs.mkdir(path, permission), "mkdir", path, permission);
            case 3 ->
                createCall(
                        fs -> writeAndClose(
                                fs.createNonRecursive(
                                        path, permission, overwrite, 4096, replication, BLOCK_BYTES, null),
                                bytes),
                        "createNonRecursive",
                        path,
                        permission,
                        overwrite,
                        bytes.length);
            default ->
                createCall(
                        fs -> writeAndClose(
                                fs.create(path, permission, overwrite, 4096, replication, BLOCK_BYTES, null), bytes),
                        "create",
                        path,
                        permission,
                        overwrite,
                        bytes.length);
        };
    }

    private FileSystemCall drawTreeChange(Path path) {
        Path destination = drawPath(50);
        boolean flag = random.nextBoolean();
        Rename option = flag ? Rename.OVERWRITE : Rename.NONE;
        return switch (random.nextInt(5)) {
            case 0 -> createCall(fs -> fs.delete(path, flag), "delete", path, flag);
            case 1, 2 -> createCall(fs -> fs.rename(path, destination), "rename", path, destination);
            default ->
                createCall(
                        returnNothing(fs -> fs.rename(path, destination, option)),
                        "rename2",
                        path,
                        destination,
                        option);
        };
    }

    private FileSystemCall drawContentChange(Path path) {
        byte[] bytes = drawBytes(drawElement(LENGTHS));
        EnumSet<CreateFlag> flags = random.nextInt(3) == 0
                ? EnumSet.of(CreateFlag.APPEND, CreateFlag.NEW_BLOCK)
                : EnumSet.of(CreateFlag.APPEND);
        List<Path> siblings = existingPaths.stream()
                .filter(sibling -> sibling.getParent().equals(path.getParent()))
                .toList();
        Path[] sources = new Path[1 + random.nextInt(2)];
        Arrays.setAll(
                sources, _ -> siblings.isEmpty() || random.nextInt(5) == 0 ? drawPath(20) : drawElement(siblings));
        return switch (random.nextInt(3)) {
            case 0 ->
                createCall(
                        fs -> writeAndClose(fs.append(path, flags, 4096, null), bytes),
                        "append",
                        path,
                        flags,
                        bytes.length);
            case 1 ->
                createCall(
                        returnNothing(fs -> truncateAndWait(fs, path, bytes.length)), "truncate", path, bytes.length);
            default -> createCall(returnNothing(fs -> fs.concat(path, sources)), "concat", path, List.of(sources));
        };
    }

    private FileSystemCall drawAttributeCall(Path path) {
        FsPermission permission = drawPermission();
        String owner = random.nextInt(3) == 0 ? null : drawElement(USERS);
        String group = owner != null && random.nextBoolean() ? null : drawElement(List.of("supergroup", "lab"));
        long modified = random.nextInt(4) == 0 ? -1 : random.nextInt(Descriptions.MAX_EXPLICIT_TIME);
        long accessed = random.nextBoolean() ? -1 : random.nextInt(Descriptions.MAX_EXPLICIT_TIME);
        short replication = (short) random.nextInt(4);
        String name = drawElement(ATTRIBUTE_NAMES);
        byte[] value = drawBytes(random.nextInt(4));
        EnumSet<XAttrSetFlag> flags = drawElement(List.of(
                EnumSet.allOf(XAttrSetFlag.class), EnumSet.of(XAttrSetFlag.CREATE), EnumSet.of(XAttrSetFlag.REPLACE)));
        return switch (random.nextInt(12)) {
            case 0, 1 ->
                createCall(returnNothing(fs -> fs.setPermission(path, permission)), "setPermission", path, permission);
            case 2 -> createCall(returnNothing(fs -> fs.setOwner(path, owner, group)), "setOwner", path, owner, group);
            case 3, 4 ->
                createCall(
                        returnNothing(fs -> fs.setTimes(path, modified, accessed)),
                        "setTimes",
                        path,
                        modified,
                        accessed);
            case 5 -> createCall(fs -> fs.setReplication(path, replication), "setReplication", path, replication);
            case 6, 7 ->
                createCall(returnNothing(fs -> fs.setXAttr(path, name, value, flags)), "setXAttr", path, name, flags);
            case 8 -> createCall(returnNothing(fs -> fs.removeXAttr(path, name)), "removeXAttr", path, name);
            case 9 -> createCall(fs -> Arrays.toString(fs.getXAttr(path, name)), "getXAttr", path, name);
            case 10 -> createCall(fs -> Descriptions.describeAttributes(fs.getXAttrs(path)), "getXAttrs", path);
            default -> createCall(fs -> new TreeSet<>(fs.listXAttrs(path)), "listXAttrs", path);
        };
    }

    private FileSystemCall drawAclCall(Path path) {
        List<AclEntry> entries = drawAclEntries(List.of(
                        "user:alice",
                        "user:bob",
                        "group:lab",
                        "group:",
                        "user:",
                        "other:",
                        "mask:",
                        "default:user:bob",
                        "default:group:lab",
                        "default:other:",
                        "default:mask:")
                .stream()
                .filter(_ -> random.nextInt(4) == 0)
                .toList());
        List<AclEntry> fullAcl =
                drawAclEntries(List.of("user:", "group:", "other:", "user:bob", "default:user:alice", "default:group:")
                        .subList(0, 3 + random.nextInt(4)));
        return switch (random.nextInt(10)) {
            case 0, 1, 2, 3 ->
                createCall(returnNothing(fs -> fs.modifyAclEntries(path, entries)), "modifyAclEntries", path, entries);
            case 4 ->
                createCall(returnNothing(fs -> fs.removeAclEntries(path, entries)), "removeAclEntries", path, entries);
            case 5 -> createCall(returnNothing(fs -> fs.setAcl(path, entries)), "setAcl", path, entries);
            case 6 -> createCall(returnNothing(fs -> fs.setAcl(path, fullAcl)), "setAcl", path, fullAcl);
            case 7 -> createCall(returnNothing(fs -> fs.removeDefaultAcl(path)), "removeDefaultAcl", path);
            case 8 -> createCall(returnNothing(fs -> fs.removeAcl(path)), "removeAcl", path);
            default -> createCall(fs -> fs.getAclStatus(path), "getAclStatus", path);
        };
    }

    private List<AclEntry> drawAclEntries(List<String> keys) {
        return keys.stream()
                .map(key -> AclEntry.parseAclEntry(
                        key + ":" + drawElement(List.of("rwx", "rwx", "r-x", "-w-", "---")), true))
                .toList();
    }

    private FileSystemCall drawRead(Path path) {
        FsAction action = drawElement(List.of(FsAction.values()));
        int offset = drawElement(LENGTHS);
        int length = drawElement(LENGTHS);
        return switch (random.nextInt(10)) {
            case 0 -> createCall(fs -> Descriptions.describeStatus(fs.getFileStatus(path)), "getFileStatus", path);
            case 1 -> createCall(fs -> Descriptions.describeListing(fs, path), "listStatus", path);
            case 2 ->
                createCall(fs -> Descriptions.describeSummary(fs.getContentSummary(path)), "getContentSummary", path);
            case 3 -> createCall(returnNothing(fs -> fs.access(path, action)), "access", path, action);
            case 4 ->
                createCall(fs -> fs.getFileChecksum(path), "getFileChecksum", path)
                        .requireSearchAccess(path);
            case 5 -> createCall(fs -> fs.isFileClosed(path), "isFileClosed", path);
            case 6 -> createCall(fs -> fs.recoverLease(path), "recoverLease", path);
            case 7 ->
                createCall(
                                fs -> Descriptions.describeBlocks(fs, path, offset, length),
                                "getFileBlockLocations",
                                path,
                                offset,
                                length)
                        .requireSearchAccess(path);
            default ->
                createCall(fs -> Descriptions.describeContents(fs, path), "open", path)
                        .requireSearchAccess(path);
        };
    }

    private FileSystemCall createCall(Query query, String method, Object... arguments) {
        return new FileSystemCall(user, method + Arrays.toString(arguments), query);
    }

    private Path drawPath(int newPathPercent) {
        if (!existingPaths.isEmpty() && random.nextInt(100) >= newPathPercent) {
            return drawElement(existingPaths);
        }
        Path path = existingPaths.isEmpty() || random.nextInt(3) == 0 ? root : drawElement(existingPaths);
        do {
            path = new Path(path, drawElement(NAMES));
        } while (random.nextInt(5) == 0);
        return path;
    }

    private FsPermission drawPermission() {
        return new FsPermission(drawElement(PERMISSIONS).shortValue());
    }

    private byte[] drawBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private static String writeAndClose(OutputStream output, byte[] bytes) throws IOException {
        try (output) {
            output.write(bytes);
        }
        return "ok";
    }

    /** HDFS returns false and finishes later where KeelFS holds the call; see docs/reference/compatibility.md. */
    private static void truncateAndWait(DistributedFileSystem fileSystem, Path path, int length) throws IOException {
        if (!fileSystem.truncate(path, length)) {
            await().pollInterval(Duration.ofMillis(20))
                    .atMost(Duration.ofMinutes(2))
                    .until(() -> fileSystem.isFileClosed(path));
        }
    }
}
