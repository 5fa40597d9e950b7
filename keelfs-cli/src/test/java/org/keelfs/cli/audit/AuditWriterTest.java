package org.keelfs.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelfs.metadata.admin.CallbackReply;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientService;
import org.keelfs.metadata.api.Reply;

class AuditWriterTest {
    private static final CallContext CONTEXT = new CallContext("ana", 1, 2, 3, 0, "10.1.2.3");

    @TempDir
    Path directory;

    @Test
    void escapesPathThatImitatesFieldsAndLines() {
        Path file = directory.resolve("audit", "log");
        AuditWriter writer = new AuditWriter(file, 1 << 20);
        writer.addEntry(new AuditEntry(
                1500, false, CONTEXT, AuditEntry.Action.ofRequest(new ClientRequest.Rename("/a\tcmd=x\nb", "/c"))));
        writer.writeEntries();
        assertThat(file)
                .hasContent(
                        "1970-01-01 00:00:01,500 INFO FSNamesystem.audit: allowed=false\tugi=ana (auth:SIMPLE)\tip=/10.1.2.3"
                                + "\tcmd=rename\tsrc=/a\\tcmd=x\\nb\tdst=/c\tperm=null\tproto=rpc\n");
    }

    @Test
    void keepsEntriesWhileTheDiskIsFull() throws IOException {
        Path file = Files.createSymbolicLink(directory.resolve("log"), Path.of("/dev/full"));
        AuditWriter writer = new AuditWriter(file, 1 << 20);
        for (String path : List.of("/first", "/second")) {
            writer.addEntry(new AuditEntry(0, true, CONTEXT, new AuditEntry.Action("delete", path, null)));
            writer.writeEntries();
        }

        Files.delete(file);
        writer.writeEntries();

        assertThat(file).content().hasLineCount(2).containsSubsequence("src=/first", "src=/second");
    }

    @Test
    void recordsTheCountOfDroppedEntriesInTheLog() throws IOException {
        Path file = directory.resolve("log");
        AuditWriter writer = new AuditWriter(file, 1 << 30);
        AuditEntry entry = new AuditEntry(0, true, CONTEXT, new AuditEntry.Action("delete", "x".repeat(1 << 20), null));
        for (int index = 0; index < 70; index++) {
            writer.addEntry(entry);
        }

        writer.writeEntries();

        assertThat(Files.readAllLines(file)).hasSize(65).last().matches(line -> line.endsWith("dropped=6"));
    }

    @Test
    void sendsNoReplyAfterTheFinalFlush() {
        Path file = directory.resolve("log");
        AuditWriter writer = new AuditWriter(file, 1 << 20);
        ClientService delegate = new ClientService() {
            @Override
            @SuppressWarnings("unchecked")
            public <R> void submit(CallContext context, ClientRequest<R> request, Reply<R> reply) {
                reply.succeed((R) Boolean.valueOf(true));
            }
        };
        ClientService service = new AuditedClientService(delegate, writer, false);
        List<Object> answers = new ArrayList<>();
        Reply<Boolean> reply = new CallbackReply<>(answers::add, answers::add);

        service.submit(CONTEXT, new ClientRequest.Delete("/before", true), reply);
        writer.close();
        service.submit(CONTEXT, new ClientRequest.Delete("/after", true), reply);

        assertThat(file).content().hasLineCount(1).contains("src=/before");
        assertThat(answers).containsExactly(true);
    }

    @Test
    void deletesOldestFilesBeyondMaxSize() {
        AuditWriter writer = new AuditWriter(directory.resolve("log"), 80_000);
        for (int index = 0; index < 5000; index++) {
            writer.addEntry(new AuditEntry(0, true, CONTEXT, new AuditEntry.Action("delete", "/" + index, null)));
            writer.writeEntries();
        }
        assertThat(directory.toFile().listFiles()).hasSize(8);
        assertThat(directory.resolve("log")).content().contains("src=/4999\t");
        assertThat(directory.resolve("log.7")).content().doesNotContain("src=/0\t");
    }
}
