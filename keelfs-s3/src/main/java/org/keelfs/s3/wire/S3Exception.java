package org.keelfs.s3.wire;

import com.google.common.collect.ImmutableMap;
import java.io.IOException;

/** A request's answer in S3's terms. */
public final class S3Exception extends IOException {
    private static final long serialVersionUID = 1;

    private final S3Error error;
    private final ImmutableMap<String, String> details;

    public S3Exception(S3Error error, String message) {
        this(error, message, ImmutableMap.of());
    }

    /** {@code details} are further elements of the error document. */
    public S3Exception(S3Error error, String message, ImmutableMap<String, String> details) {
        super(message);
        this.error = error;
        this.details = details;
    }

    public ImmutableMap<String, String> getDetails() {
        return details;
    }

    public S3Error getError() {
        return error;
    }
}
