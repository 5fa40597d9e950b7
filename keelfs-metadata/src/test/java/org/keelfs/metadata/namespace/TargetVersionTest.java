package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.metadata.api.ErrorKind.TARGET_CHANGED;

import org.junit.jupiter.api.Test;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.CallOrigin;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.Delete;
import org.keelfs.metadata.api.ClientRequest.Mkdirs;

class TargetVersionTest extends NamespaceFixture {
    private static final Delete DELETE = new Delete("/tree", true);

    @Test
    void refusesADeleteAfterADeepFileWasReplacedByOneOfItsLength() {
        call(new Mkdirs("/tree/a/b", 0755, true));
        var _ = writeFile("/tree/a/b/file", 1);
        long version = fetchVersion();
        call(new Delete("/tree/a/b/file", false));
        var _ = writeFile("/tree/a/b/file", 1);

        assertFails(TARGET_CHANGED, submit(createGuardedContext(version), DELETE));
        assertThat(exists("/tree/a/b/file")).isTrue();
    }

    @Test
    void acceptsADeleteAfterChangesElsewhere() {
        call(new Mkdirs("/tree/a", 0755, true));
        long version = fetchVersion();
        var _ = writeFile("/other", 1);

        assertThat(call(createGuardedContext(version), DELETE)).isTrue();
    }

    private long fetchVersion() {
        Object refusal = submit(createGuardedContext(CallOrigin.NO_TARGET_VERSION), DELETE)
                .join();
        return Long.parseLong(((ClientException) refusal).getMessage());
    }

    private CallContext createGuardedContext(long version) {
        return createContext().withOrigin(new CallOrigin(0, 0, 0, 0, CallOrigin.NO_POSITION, 0, version));
    }
}
