package org.keelfs.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.keelfs.gateway.JsonResponses.sendValue;

import com.google.gson.Gson;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.XAttrCodec;
import org.apache.hadoop.fs.XAttrSetFlag;
import org.apache.hadoop.fs.permission.AclEntry;
import org.apache.hadoop.fs.permission.FsAction;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http.HttpURI;
import org.eclipse.jetty.server.Response;

/** Maps WebHDFS's operations to calls of the Hadoop client. */
final class WebHdfsOperations {
    /** Marks the second request of a transfer, which clients send to the location that the first one returns. */
    private static final String DATA_PARAMETER = "data";

    private WebHdfsOperations() {}

    static void runOperation(Exchange exchange) throws IOException {
        QueryParameters parameters = exchange.parameters();
        String operation = exchange.request().getMethod() + " "
                + parameters.requireText("op").toUpperCase(Locale.ROOT);
        boolean transfer = switch (operation) {
            case "PUT CREATE", "POST APPEND" -> true;
            case "GET OPEN", "GET GETFILECHECKSUM" -> parameters.getBoolean("noredirect");
            default -> false;
        };
        if (transfer && !parameters.getBoolean(DATA_PARAMETER)) {
            if (operation.equals("PUT CREATE")) {
                Uploads.checkTarget(exchange);
            }
            sendDataLocation(exchange);
        } else if (operation.startsWith("GET ")) {
            runQuery(exchange, operation);
        } else {
            if (!transfer) {
                exchange.connection().discardBody();
            }
            // The request may have waited for a thread.
            exchange.connection().checkOpen();
            runChange(exchange, operation);
        }
    }

    private static void sendDataLocation(Exchange exchange) throws IOException {
        HttpURI uri = exchange.request().getHttpURI();
        String query = DATA_PARAMETER + "=true&" + uri.getQuery();
        // A client need not send the same credentials to the location.
        if (exchange.request().getHeaders().contains(HttpHeader.AUTHORIZATION)
                && exchange.parameters().findText("user.name").isEmpty()) {
            query += "&user.name=" + URLEncoder.encode(exchange.client().user().getUserName(), UTF_8);
        }
        String location = UrlText.escapeNonAscii(HttpURI.build(uri).query(query).asString());
        if (exchange.parameters().getBoolean("noredirect")) {
            sendValue(exchange.response(), "Location", location);
        } else {
            exchange.response().setStatus(HttpStatus.TEMPORARY_REDIRECT_307);
            exchange.response().getHeaders().put(HttpHeader.LOCATION, location);
        }
    }

    private static void runQuery(Exchange exchange, String operation) throws IOException {
        DistributedFileSystem fileSystem = exchange.fileSystem();
        QueryParameters parameters = exchange.parameters();
        Response response = exchange.response();
        Path path = exchange.path();
        switch (operation) {
            case "GET OPEN" -> Downloads.sendRange(exchange);
            case "GET GETFILESTATUS", "GET GETFILELINKSTATUS" ->
                sendValue(response, "FileStatus", JsonResponses.createStatus(exchange));
            case "GET LISTSTATUS" -> JsonResponses.sendListing(exchange);
            case "GET LISTSTATUS_BATCH" ->
                sendValue(response, "DirectoryListing", JsonResponses.createListingPage(exchange));
            case "GET GETCONTENTSUMMARY" ->
                sendValue(response, "ContentSummary", JsonResponses.convertSummary(fileSystem.getContentSummary(path)));
            case "GET GETQUOTAUSAGE" ->
                sendValue(response, "QuotaUsage", JsonResponses.convertQuotaUsage(fileSystem.getQuotaUsage(path)));
            case "GET GETFILECHECKSUM" ->
                sendValue(response, "FileChecksum", JsonResponses.convertChecksum(fileSystem.getFileChecksum(path)));
            case "GET GETFILEBLOCKLOCATIONS" ->
                sendValue(
                        response,
                        "BlockLocations",
                        JsonResponses.convertLocations(fileSystem.getFileBlockLocations(
                                path, parameters.getLong("offset", 0), parameters.getLong("length", Long.MAX_VALUE))));
            case "GET GET_BLOCK_LOCATIONS" ->
                sendValue(
                        response,
                        "LocatedBlocks",
                        LocatedBlocksJson.convertBlocks(fileSystem
                                .getClient()
                                .getLocatedBlocks(
                                        path.toString(),
                                        parameters.getLong("offset", 0),
                                        parameters.getLong("length", Long.MAX_VALUE))));
            case "GET GETSTATUS" ->
                sendValue(response, "FsStatus", JsonResponses.convertCapacity(fileSystem.getStatus(path)));
            case "GET GETTRASHROOTS" ->
                sendValue(
                        response,
                        "Paths",
                        fileSystem.getTrashRoots(parameters.getBoolean("allusers")).stream()
                                .map(JsonResponses::convertTrashRoot)
                                .toList());
            case "GET GETHOMEDIRECTORY" ->
                sendValue(
                        response, "Path", fileSystem.getHomeDirectory().toUri().getPath());
            case "GET GETTRASHROOT" ->
                sendValue(
                        response, "Path", fileSystem.getTrashRoot(path).toUri().getPath());
            case "GET GETSERVERDEFAULTS" ->
                sendValue(response, "FsServerDefaults", JsonResponses.convertDefaults(fileSystem.getServerDefaults()));
            case "GET GETDELEGATIONTOKEN" -> sendValue(response, "Token", null);
            case "GET GETACLSTATUS" ->
                sendValue(response, "AclStatus", JsonResponses.convertAcl(fileSystem.getAclStatus(path)));
            case "GET LISTXATTRS" -> sendValue(response, "XAttrNames", new Gson().toJson(fileSystem.listXAttrs(path)));
            case "GET GETXATTRS" -> {
                List<String> names = parameters.getAll("xattr.name");
                String encoding = parameters
                        .findMatch("encoding", "(?i)text|hex|base64", "text, hex or base64")
                        .orElse("text");
                sendValue(
                        response,
                        "XAttrs",
                        JsonResponses.convertAttributes(
                                names.isEmpty() ? fileSystem.getXAttrs(path) : fileSystem.getXAttrs(path, names),
                                XAttrCodec.valueOf(encoding.toUpperCase(Locale.ROOT))));
            }
            case "GET CHECKACCESS" ->
                fileSystem.access(
                        path,
                        FsAction.getFsAction(parameters
                                .findMatch("fsaction", "[r-][w-][x-]", "three characters such as r-x")
                                .orElseGet(() -> parameters.requireText("fsaction"))));
            default -> throw createUnsupportedError(operation);
        }
    }

    private static void runChange(Exchange exchange, String operation) throws IOException {
        DistributedFileSystem fileSystem = exchange.fileSystem();
        QueryParameters parameters = exchange.parameters();
        Response response = exchange.response();
        Path path = exchange.path();
        switch (operation) {
            case "PUT CREATE" -> Uploads.createFile(exchange);
            case "POST APPEND" -> Uploads.appendToFile(exchange);
            case "PUT MKDIRS" ->
                sendValue(response, "boolean", fileSystem.mkdirs(path, parameters.getCreatePermission("755")));
            case "PUT RENAME" -> renamePath(exchange);
            case "DELETE DELETE" ->
                sendValue(response, "boolean", fileSystem.delete(path, parameters.getBoolean("recursive")));
            case "POST TRUNCATE" ->
                sendValue(response, "boolean", fileSystem.truncate(path, parameters.getLong("newlength", -1)));
            case "POST CONCAT" ->
                fileSystem.concat(
                        path,
                        Arrays.stream(parameters.requireText("sources").split(","))
                                .map(WebHdfsOperations::parsePath)
                                .toArray(Path[]::new));
            case "PUT SETREPLICATION" ->
                sendValue(
                        response,
                        "boolean",
                        fileSystem.setReplication(path, parameters.getReplication(fileSystem.getDefaultReplication())));
            case "PUT SETOWNER" ->
                fileSystem.setOwner(
                        path,
                        parameters.findText("owner").orElse(null),
                        parameters.findText("group").orElse(null));
            case "PUT SETPERMISSION" ->
                fileSystem.setPermission(path, parameters.getPermission(parameters.requireText("permission")));
            case "PUT SETTIMES" ->
                fileSystem.setTimes(
                        path, parameters.getTimeMillis("modificationtime"), parameters.getTimeMillis("accesstime"));
            case "PUT SETXATTR" -> setAttribute(exchange);
            case "PUT REMOVEXATTR" -> fileSystem.removeXAttr(path, parameters.requireText("xattr.name"));
            case "PUT SETACL" ->
                fileSystem.setAcl(path, AclEntry.parseAclSpec(parameters.requireText("aclspec"), true));
            case "PUT MODIFYACLENTRIES" ->
                fileSystem.modifyAclEntries(path, AclEntry.parseAclSpec(parameters.requireText("aclspec"), true));
            case "PUT REMOVEACLENTRIES" ->
                fileSystem.removeAclEntries(path, AclEntry.parseAclSpec(parameters.requireText("aclspec"), false));
            case "PUT REMOVEDEFAULTACL" -> fileSystem.removeDefaultAcl(path);
            case "PUT REMOVEACL" -> fileSystem.removeAcl(path);
            default -> throw createUnsupportedError(operation);
        }
    }

    private static void renamePath(Exchange exchange) throws IOException {
        Path destination = parsePath(exchange.parameters().requireText("destination"));
        if (exchange.parameters().findText("renameoptions").isEmpty()) {
            sendValue(exchange.response(), "boolean", exchange.fileSystem().rename(exchange.path(), destination));
        } else {
            exchange.fileSystem()
                    .rename(
                            exchange.path(),
                            destination,
                            exchange.parameters()
                                    .getFlags("renameoptions", "NONE", Options.Rename.class)
                                    .toArray(Options.Rename[]::new));
        }
    }

    private static void setAttribute(Exchange exchange) throws IOException {
        QueryParameters parameters = exchange.parameters();
        exchange.fileSystem()
                .setXAttr(
                        exchange.path(),
                        parameters.requireText("xattr.name"),
                        XAttrCodec.decodeValue(
                                parameters.findText("xattr.value").orElse(null)),
                        parameters.getFlags("flag", "CREATE,REPLACE", XAttrSetFlag.class));
    }

    /** Returns an absolute path, in which no character has a URI's meaning. */
    static Path parsePath(String text) {
        if (!text.startsWith("/")) {
            throw new IllegalArgumentException("a path must be absolute, got '" + text + "'");
        }
        return new Path(null, null, text);
    }

    private static UnsupportedOperationException createUnsupportedError(String operation) {
        return new UnsupportedOperationException("KeelFS does not support the WebHDFS operation " + operation);
    }
}
