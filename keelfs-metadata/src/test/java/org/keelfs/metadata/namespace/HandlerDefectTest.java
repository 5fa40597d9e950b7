package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.metadata.api.ClientRequest.AddBlock;
import org.keelfs.metadata.api.ClientRequest.GetListing;
import org.keelfs.metadata.api.ErrorKind;

/** A bug in a handler must not halt the server, because the client's retry would then halt its successor. */
class HandlerDefectTest extends NamespaceFixture {
    private final List<Object> defects = new ArrayList<>();

    @Override
    EventLoop getApplyLoop() {
        EventLoop loop = super.getApplyLoop();
        return (EventLoop) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {EventLoop.class},
                (_, method, arguments) -> method.getName().equals("reportDefect")
                        ? defects.add(arguments[1])
                        : method.invoke(loop, arguments));
    }

    /** No decoder passes null, so it stands for any bug. */
    @Test
    void failsOnlyTheCallWhoseHandlerThrowsBeforeAnAppend() {
        call(createRequest("/file", false));

        assertRefused(ErrorKind.IO, new GetListing("/", null, false));
        assertRefused(ErrorKind.IO, new AddBlock("/file", 0, WRITER, null, null));

        assertThat(defects).hasSize(2).hasOnlyElementsOfType(NullPointerException.class);
        addBlock("/file", null);
        assertThat(getBlocks("/file")).hasSize(1);
    }
}
