package org.keelfs.cli.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.keelfs.metadata.namespace.snapshot.SnapshotTrees.formatSnapshotPath;

import com.google.common.base.CharMatcher;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import org.apache.commons.text.StringEscapeUtils;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ResolvedPaths;
import org.keelfs.metadata.api.proto.Credential;
import org.keelfs.metadata.namespace.access.PathResolver;
import org.keelfs.metadata.namespace.object.ObjectPaths;
import org.keelfs.metadata.s3.proto.ObjectName;

/** One line of the file audit log. {@code clientHost} is the address of the connection. */
record AuditEntry(
        long timeMillis,
        boolean allowed,
        String user,
        String clientHost,
        Action action,
        Credential credential,
        AuditDetails details) {
    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss,SSS", Locale.ROOT).withZone(ZoneOffset.UTC);

    private static final CharMatcher SEPARATOR = CharMatcher.is('/');

    /** Creates the entry of a call that has simple authentication and sets nothing. */
    AuditEntry(long timeMillis, boolean allowed, String user, String clientHost, Action action) {
        this(timeMillis, allowed, user, clientHost, action, Credential.getDefaultInstance(), AuditDetails.NONE);
    }

    /** A call under HDFS's name for it. */
    record Action(String command, String source, @Nullable String destination) {
        private Action(String command, String source) {
            this(command, source, null);
        }

        /** Returns null for a call that HDFS does not audit either, such as a step of a write. */
        static @Nullable Action ofRequest(ClientRequest<?> request) {
            return switch (request) {
                case ClientRequest.GetBlockLocations call -> new Action("open", call.path());
                case ClientRequest.GetFileInfo call ->
                    new Action(call.needTokens() ? "open" : "getfileinfo", call.path());
                case ClientRequest.GetListing call -> new Action("listStatus", call.path());
                case ClientRequest.Create call -> new Action("create", call.path());
                case ClientRequest.Mkdirs call -> new Action("mkdirs", call.path());
                case ClientRequest.Delete call -> new Action("delete", call.path());
                case ClientRequest.Rename call -> new Action("rename", call.sourcePath(), call.targetPath());
                case ClientRequest.Rename2 call -> new Action("rename", call.sourcePath(), call.targetPath());
                case ClientRequest.Append call -> new Action("append", call.path());
                case ClientRequest.Truncate call -> new Action("truncate", call.path());
                case ClientRequest.Concat call ->
                    new Action("concat", call.sourcePaths().toString(), call.targetPath());
                case ClientRequest.RecoverLease call -> new Action("recoverLease", call.path());
                case ClientRequest.SetPermission call -> new Action("setPermission", call.path());
                case ClientRequest.SetOwner call -> new Action("setOwner", call.path());
                case ClientRequest.SetTimes call -> new Action("setTimes", call.path());
                case ClientRequest.SetReplication call -> new Action("setReplication", call.path());
                case ClientRequest.SetXAttr call -> new Action("setXAttr", call.path());
                case ClientRequest.RemoveXAttr call -> new Action("removeXAttr", call.path());
                case ClientRequest.GetXAttrs call -> new Action("getXAttrs", call.path());
                case ClientRequest.GetContentSummary call -> new Action("contentSummary", call.path());
                case ClientRequest.IsFileClosed call -> new Action("isFileClosed", call.path());
                case ClientRequest.GetPreferredBlockSize call -> new Action("getPreferredBlockSize", call.path());
                case ClientRequest.ListOpenFiles call -> new Action("listOpenFiles", call.pathPrefix());
                case ClientRequest.CheckAccess call -> new Action("checkAccess", call.path());
                case ClientRequest.GetAclStatus call -> new Action("getAclStatus", call.path());
                case ClientRequest.SetQuota call ->
                    new Action(
                            call.nameCount() == ClientRequest.SetQuota.UNCHANGED ? "setSpaceQuota" : "setQuota",
                            call.path());
                case ClientRequest.ChangeAcl call ->
                    new Action(
                            switch (call.operation()) {
                                case REPLACE -> "setAcl";
                                case MODIFY_ENTRIES -> "modifyAclEntries";
                                case REMOVE_ENTRIES -> "removeAclEntries";
                                case REMOVE_DEFAULT -> "removeDefaultAcl";
                                case REMOVE_ALL -> "removeAcl";
                            },
                            call.path());
                case ClientRequest.AllowSnapshots call -> new Action("allowSnapshot", call.path());
                case ClientRequest.DisallowSnapshots call -> new Action("disallowSnapshot", call.path());
                case ClientRequest.CreateSnapshot call ->
                    new Action("createSnapshot", call.path(), formatSnapshotPath(call.path(), call.name()));
                case ClientRequest.RenameSnapshot call ->
                    new Action(
                            "renameSnapshot",
                            formatSnapshotPath(call.path(), call.oldName()),
                            formatSnapshotPath(call.path(), call.newName()));
                case ClientRequest.DeleteSnapshot call ->
                    new Action("deleteSnapshot", formatSnapshotPath(call.path(), call.name()));
                case ClientRequest.ListSnapshotRoots _ -> new Action("listSnapshottableDirectory", "null");
                case ClientRequest.ListSnapshots call -> new Action("ListSnapshot", call.path());
                case ClientRequest.CompareSnapshots call ->
                    new Action(
                            "computeSnapshotDiff",
                            formatSnapshotPath(call.path(), call.fromName()),
                            formatSnapshotPath(call.path(), call.toName()));
                case ClientRequest.OpenObject call ->
                    new Action(
                            call.request().getLength() > 0 ? "open" : "getfileinfo",
                            call.request().getFileId() == 0
                                    ? formatPath(call.request().getName())
                                    : PathResolver.RESERVED_PATH + "/.inodes/"
                                            + call.request().getFileId());
                case ClientRequest.ListObjects call ->
                    new Action(
                            "listStatus",
                            ObjectPaths.joinPath(
                                    call.request().getDirectory(),
                                    call.request().getPrefix()));
                case ClientRequest.CheckUpload call ->
                    new Action("checkAccess", formatPath(call.request().getName()));
                case ClientRequest.StageObject call ->
                    new Action(
                            "checkAccess", formatPath(call.request().getCommit().getName()));
                case ClientRequest.StartUpload call ->
                    new Action("startUpload", formatPath(call.request().getName()));
                case ClientRequest.CommitObject call ->
                    new Action(
                            call.request().getName().getPartNumber() == 0 ? "create" : "uploadPart",
                            formatPath(call.request().getName()));
                case ClientRequest.DeleteObject call ->
                    new Action(
                            call.request().getName().getUploadId().isEmpty() ? "delete" : "abortUpload",
                            formatPath(call.request().getName()));
                case ClientRequest.ReadChanges call ->
                    new Action("watch", call.request().getPath());
                case ClientRequest.ReadAllChanges _ -> new Action("getEditsFromTxid", "null");
                case ClientRequest.ListUploads call ->
                    new Action("listUploads", formatPath(call.request().getName()));
                case ClientRequest.CommitCompaction call ->
                    new Action(
                            "compact",
                            PathResolver.RESERVED_PATH + "/.inodes/"
                                    + call.request().getFileId());
                case ClientRequest.IssueToken _ -> new Action("getDelegationToken", "null");
                case ClientRequest.RenewToken _ -> new Action("renewDelegationToken", "null");
                case ClientRequest.CancelToken _ -> new Action("cancelDelegationToken", "null");
                default -> null;
            };
        }

        /** Returns the paths that the call states. */
        List<String> listPaths() {
            return destination == null ? List.of(source) : List.of(source, destination);
        }

        Action resolvePaths(ResolvedPaths paths) {
            return new Action(command, paths.getPath(source), destination == null ? null : paths.getPath(destination));
        }

        private static String formatPath(ObjectName name) {
            return ObjectPaths.joinPath(name.getDirectory(), name.getKey());
        }
    }

    /** Returns the entry that {@link #encodePayload} has encoded. */
    static AuditEntry decodePayload(byte[] payload) {
        ByteBuffer input = ByteBuffer.wrap(payload);
        AuditEntry entry = new AuditEntry(
                input.getLong(),
                input.get() != 0,
                readString(input),
                readString(input),
                new Action(readString(input), readString(input), readString(input)));
        if (!input.hasRemaining()) {
            // The previous release has queued it.
            return entry;
        }
        try {
            return new AuditEntry(
                    entry.timeMillis,
                    entry.allowed,
                    entry.user,
                    entry.clientHost,
                    entry.action,
                    Credential.parseFrom(readBytes(input)),
                    new AuditDetails(
                            readString(input),
                            readString(input),
                            input.getInt(input.limit() - Integer.BYTES),
                            readString(input)));
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the entry as an {@link AuditQueue} stores it. Replies wait for this, so it formats and escapes nothing. */
    byte[] encodePayload() {
        byte[][] fields = {
            user.getBytes(UTF_8),
            clientHost.getBytes(UTF_8),
            action.command().getBytes(UTF_8),
            action.source().getBytes(UTF_8),
            String.valueOf(action.destination()).getBytes(UTF_8),
            credential.toByteArray(),
            details.owner().getBytes(UTF_8),
            details.group().getBytes(UTF_8),
            details.text().getBytes(UTF_8)
        };
        int length = Long.BYTES + 1 + Integer.BYTES;
        for (byte[] field : fields) {
            length += Integer.BYTES + field.length;
        }
        ByteBuffer output = ByteBuffer.allocate(length).putLong(timeMillis).put((byte) (allowed ? 1 : 0));
        for (byte[] field : fields) {
            output.putInt(field.length).put(field);
        }
        return output.putInt(details.mode()).array();
    }

    private static String readString(ByteBuffer input) {
        return new String(readBytes(input), UTF_8);
    }

    private static byte[] readBytes(ByteBuffer input) {
        byte[] bytes = new byte[input.getInt()];
        input.get(bytes);
        return bytes;
    }

    /** Appends a line that tells the log's readers of dropped entries. */
    static void appendGapLine(StringBuilder line, long timeMillis, long droppedCount) {
        TIME_FORMAT.formatTo(Instant.ofEpochMilli(timeMillis), line);
        line.append(" ERROR FSNamesystem.audit: dropped=").append(droppedCount).append('\n');
    }

    void appendLine(StringBuilder line) {
        TIME_FORMAT.formatTo(Instant.ofEpochMilli(timeMillis), line);
        line.append(" INFO FSNamesystem.audit: allowed=").append(allowed);
        appendField(line, "ugi", formatCaller());
        appendField(
                line,
                "ip",
                "/" + (credential.getForwardedHost().isEmpty() ? clientHost : credential.getForwardedHost()));
        appendField(line, "cmd", action.command());
        appendField(line, "src", normalizePath(action.source()));
        appendField(line, "dst", normalizePath(String.valueOf(action.destination())));
        appendField(line, "perm", details.formatPermission());
        line.append("\tproto=rpc");
        if (credential.getMethod() != Credential.Method.SIMPLE) {
            appendField(line, "user", user);
        }
        if (credential.getMethod() == Credential.Method.TOKEN) {
            appendField(
                    line,
                    "token",
                    AuditDetails.formatTokenId(credential.getTokenNumber(), credential.getTokenIssueMillis()));
        }
        if (!credential.getForwardedHost().isEmpty()) {
            appendField(line, "gateway", "/" + clientHost);
        }
        if (!details.text().isEmpty()) {
            appendField(line, "detail", details.text());
        }
        line.append('\n');
    }

    /** Returns the caller as HDFS writes it. */
    private String formatCaller() {
        String proxy = credential.getProxyUser();
        return switch (credential.getMethod()) {
            case KERBEROS ->
                (proxy.isEmpty() ? "" : user + " (auth:PROXY) via ") + credential.getPrincipal() + " (auth:KERBEROS)";
            case TOKEN -> user + (proxy.isEmpty() ? "" : " (auth:PROXY) via " + proxy) + " (auth:TOKEN)";
            case SIMPLE, UNRECOGNIZED -> user + " (auth:SIMPLE)";
        };
    }

    /** The namespace ignores repeated and final separators, which would hide a path from a search of the log. */
    private static String normalizePath(String path) {
        return path.startsWith("/") && (path.contains("//") || path.endsWith("/"))
                ? "/" + SEPARATOR.trimAndCollapseFrom(path, '/')
                : path;
    }

    /** Escapes {@code value} as a Java string, so that it cannot forge a field or a line. */
    private static void appendField(StringBuilder line, String name, String value) {
        boolean plain = value.chars()
                .allMatch(character -> character >= ' ' && character <= '~' && character != '\\' && character != '"');
        line.append('\t').append(name).append('=').append(plain ? value : StringEscapeUtils.escapeJava(value));
    }
}
