package org.keelfs.reference.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Calls rclone's remote control API for one remote. */
final class RcloneSession implements ClientSession {
    private static final String BOUNDARY = UUID.randomUUID().toString();
    private static final Pattern SIZE_FIELD = Pattern.compile("\"Size\":\\s*(\\d+)");

    private record Upload(HttpURLConnection connection, OutputStream body) {}

    private final URI serverUri;
    private final String authorization;
    private final String remote;
    private final Duration timeout;
    private @Nullable Upload upload;
    private @Nullable InputStream download;
    private long remainingDownloadBytes;

    RcloneSession(URI serverUri, String authorization, String remote, Duration timeout) {
        this.serverUri = serverUri;
        this.authorization = authorization;
        this.remote = remote;
        this.timeout = timeout;
    }

    @Override
    public void writeFile(String path, byte[] contents) throws IOException {
        callWithTimeout(() -> {
            Upload file = startUpload(path);
            file.body().write(contents);
            return finishUpload(file);
        });
    }

    @Override
    public byte[] readFile(String path) throws IOException {
        return callWithTimeout(() -> {
            HttpURLConnection connection = startDownload(path);
            try (InputStream body = getResponseBody(connection)) {
                return readExactly(body, connection.getContentLength());
            }
        });
    }

    @Override
    public long getFileLength(String path) throws IOException {
        String reply =
                callOperation("stat", Map.of("fs", remote, "remote", path.substring(1), "opt", "{\"filesOnly\":true}"));
        Matcher size = SIZE_FIELD.matcher(reply);
        if (!size.find()) {
            throw new FileNotFoundException(path);
        }
        return Long.parseLong(size.group(1));
    }

    @Override
    public void renameFile(String path, String targetPath) throws IOException {
        callOperation(
                "movefile",
                Map.of(
                        "srcFs",
                        remote,
                        "srcRemote",
                        path.substring(1),
                        "dstFs",
                        remote,
                        "dstRemote",
                        targetPath.substring(1)));
    }

    @Override
    public void deleteFile(String path) throws IOException {
        callOperation("deletefile", Map.of("fs", remote, "remote", path.substring(1)));
    }

    @Override
    public void writeStream(String path, byte[] bytes) throws IOException {
        Upload previous = upload;
        upload = null;
        upload = callWithTimeout(() -> {
            Upload current = previous == null ? startUpload(path) : previous;
            current.body().write(bytes);
            current.body().flush();
            return current;
        });
    }

    @Override
    public byte[] readStream(String path, int byteCount) throws IOException {
        return callWithTimeout(() -> {
            InputStream current = download;
            download = null;
            if (current == null) {
                HttpURLConnection connection = startDownload(path);
                current = getResponseBody(connection);
                remainingDownloadBytes = connection.getContentLengthLong();
            }
            byte[] bytes = readExactly(current, (int) Math.min(byteCount, remainingDownloadBytes));
            remainingDownloadBytes -= bytes.length;
            download = current;
            return bytes;
        });
    }

    @Override
    public void closeStreams() throws IOException {
        Upload current = upload;
        upload = null;
        close();
        if (current != null) {
            callWithTimeout(() -> finishUpload(current));
        }
    }

    @Override
    public void close() throws IOException {
        try (InputStream _ = download) {
            download = null;
            if (upload != null) {
                upload.connection().disconnect();
            }
        }
    }

    private Upload startUpload(String path) throws IOException {
        int slashIndex = path.lastIndexOf('/');
        HttpURLConnection connection = startOperation(
                "uploadfile", Map.of("fs", remote, "remote", path.substring(1, Math.max(1, slashIndex))));
        connection.setRequestProperty("Content-Type", "multipart/form-data; boundary=" + BOUNDARY);
        OutputStream body = connection.getOutputStream();
        String encodedName =
                URLEncoder.encode(path.substring(slashIndex + 1), UTF_8).replace("+", "%20");
        body.write(("--" + BOUNDARY + "\r\nContent-Disposition: form-data; name=file; filename*=UTF-8''" + encodedName
                        + "\r\n\r\n")
                .getBytes(UTF_8));
        return new Upload(connection, body);
    }

    private static String finishUpload(Upload upload) throws IOException {
        upload.body().write(("\r\n--" + BOUNDARY + "--\r\n").getBytes(UTF_8));
        return finishOperation(upload.connection());
    }

    private HttpURLConnection startDownload(String path) throws IOException {
        return createConnection("%5B" + URLEncoder.encode(remote, UTF_8) + "%5D"
                + URLEncoder.encode(path, UTF_8).replace("+", "%20").replace("%2F", "/"));
    }

    private String callOperation(String name, Map<String, String> parameters) throws IOException {
        return callWithTimeout(() -> finishOperation(startOperation(name, parameters)));
    }

    private HttpURLConnection startOperation(String name, Map<String, String> parameters) throws IOException {
        HttpURLConnection connection = createConnection(parameters.entrySet().stream()
                .map(entry -> entry.getKey() + "=" + URLEncoder.encode(entry.getValue(), UTF_8))
                .collect(Collectors.joining("&", "operations/" + name + "?", "")));
        connection.setDoOutput(true);
        // Streaming also keeps the JDK from repeating a POST.
        connection.setChunkedStreamingMode(0);
        return connection;
    }

    private static String finishOperation(HttpURLConnection connection) throws IOException {
        connection.getOutputStream().close();
        try (InputStream body = getResponseBody(connection)) {
            return new String(body.readAllBytes(), UTF_8);
        }
    }

    private HttpURLConnection createConnection(String relativeUrl) throws IOException {
        HttpURLConnection connection =
                (HttpURLConnection) URI.create(serverUri + relativeUrl).toURL().openConnection(java.net.Proxy.NO_PROXY);
        connection.setRequestProperty("Authorization", authorization);
        return connection;
    }

    private static InputStream getResponseBody(HttpURLConnection connection) throws IOException {
        int status = connection.getResponseCode();
        if (status == HttpURLConnection.HTTP_OK) {
            return connection.getInputStream();
        }
        try (InputStream body =
                Objects.requireNonNullElse(connection.getErrorStream(), InputStream.nullInputStream())) {
            String message =
                    "rclone returned " + status + ": " + new String(body.readAllBytes(), UTF_8).replaceAll("\\s+", " ");
            throw message.contains("object not found") ? new FileNotFoundException(message) : new IOException(message);
        }
    }

    /** rclone reports an error in the middle of a download only by ending the response early. */
    private static byte[] readExactly(InputStream body, int byteCount) throws IOException {
        byte[] bytes = new byte[byteCount];
        new DataInputStream(body).readFully(bytes);
        return bytes;
    }

    /** A socket has no write timeout, but interrupting a virtual thread closes the socket on which it blocks. */
    private <T> T callWithTimeout(Callable<T> call) throws IOException {
        FutureTask<T> task = new FutureTask<>(call);
        Thread.startVirtualThread(task);
        try {
            return task.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
        } catch (TimeoutException _) {
            throw new SocketTimeoutException("an rclone operation did not end within " + timeout);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted during an rclone operation");
        } finally {
            task.cancel(true);
        }
    }
}
