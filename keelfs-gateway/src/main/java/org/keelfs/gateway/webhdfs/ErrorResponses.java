package org.keelfs.gateway.webhdfs;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.Map;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.security.SecurityUtil;
import org.apache.hadoop.security.token.SecretManager.InvalidToken;
import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.keelfs.gateway.feed.EventGapException;
import org.keelfs.gateway.http.Spnego;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** WebHDFS's status code and JSON object for each exception. */
final class ErrorResponses {
    private static final Logger LOG = LoggerFactory.getLogger(ErrorResponses.class);

    private ErrorResponses() {}

    static void sendError(Request request, Response response, Exception error) throws IOException {
        int status = getStatus(error);
        if (status == HttpStatus.INTERNAL_SERVER_ERROR_500) {
            LOG.error("An HTTP request failed", error);
        }
        response.setStatus(status);
        if (status == HttpStatus.UNAUTHORIZED_401) {
            response.getHeaders().put(HttpHeader.WWW_AUTHENTICATE, Spnego.SCHEME);
        }
        String className = getClassName(error);
        Map<String, String> fields = Map.of(
                "exception", className.replaceFirst(".*[.$]", ""),
                "javaClassName", className,
                "message", formatMessage(error));
        if (WebHdfsTransfers.isStatusIgnored(request)) {
            JsonResponses.sendUnterminatedValue(response, "RemoteException", fields);
            throw new IOException("the response is aborted, because its client would take the error for data", error);
        }
        JsonResponses.sendValue(response, "RemoteException", fields);
    }

    /** Hadoop's client fetches a new token only if the message has a NameNode's wording. */
    private static String formatMessage(Exception error) {
        String className = getClassName(error);
        return className.equals(InvalidToken.class.getName())
                ? SecurityUtil.FAILED_TO_GET_UGI_MSG_HEADER + " " + className + ": " + error.getMessage()
                : String.valueOf(error.getMessage());
    }

    private static int getStatus(Exception error) {
        if (error instanceof HttpException malformed) {
            return malformed.getCode();
        }
        if (error instanceof EventGapException) {
            return HttpStatus.GONE_410;
        }
        Class<?> type = findClass(error);
        if (IllegalArgumentException.class.isAssignableFrom(type)
                || UnsupportedOperationException.class.isAssignableFrom(type)) {
            return HttpStatus.BAD_REQUEST_400;
        }
        if (SecurityException.class.isAssignableFrom(type)) {
            return HttpStatus.UNAUTHORIZED_401;
        }
        if (FileNotFoundException.class.isAssignableFrom(type)) {
            return HttpStatus.NOT_FOUND_404;
        }
        return IOException.class.isAssignableFrom(type)
                ? HttpStatus.FORBIDDEN_403
                : HttpStatus.INTERNAL_SERVER_ERROR_500;
    }

    private static String getClassName(Exception error) {
        return error instanceof RemoteException remote
                ? remote.getClassName()
                : error.getClass().getName();
    }

    private static Class<?> findClass(Exception error) {
        try {
            return Class.forName(getClassName(error), false, ErrorResponses.class.getClassLoader());
        } catch (ClassNotFoundException _) {
            // Only HDFS's server has the class, as for LeaseExpiredException.
            return IOException.class;
        }
    }
}
