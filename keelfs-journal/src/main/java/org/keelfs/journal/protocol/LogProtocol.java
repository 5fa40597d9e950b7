package org.keelfs.journal.protocol;

import org.keelfs.core.net.Port;
import org.keelfs.core.net.Protocol;
import org.keelfs.journal.proto.LogReply;
import org.keelfs.journal.proto.LogRequest;
import org.keelfs.journal.proto.NodeReport;

/** The wire protocol of journal_log.proto, and its size limits. */
public final class LogProtocol {
    /** A sender stops adding records to a batch, and batches to a message, at this size. */
    public static final int TARGET_MESSAGE_BYTES = 1 << 20;

    public static final int MAX_MESSAGE_BYTES = 32 << 20;

    public static final Protocol<LogRequest, LogReply> PROTOCOL =
            new Protocol<>("journal-log", 1, Port.MAIN, LogRequest.parser(), LogReply.parser(), MAX_MESSAGE_BYTES);

    private LogProtocol() {}

    /** Returns why the process called {@code name} exits after {@code report}, which has an original address. */
    public static String describeDuplicate(String name, NodeReport report) {
        return "Another " + name + " is already running, and is connected to journal-" + report.getNodeIndex()
                + " from " + report.getOriginalAddress()
                + ". Start this node under its own name, or stop the other one first.";
    }
}
