package org.keelfs.test.fuzz;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import org.keelfs.core.net.Connection;
import org.keelfs.core.report.ReportProtocols;
import org.keelfs.core.report.proto.NodeReportMessage;
import org.keelfs.test.simulation.FuzzedCluster;

/** The messages of one report connection, sent to a running server, which may close it but must not halt. */
final class ReportTarget implements FuzzTarget {
    private static final int STREAMS_PER_CLUSTER = 1000;

    private FuzzedCluster cluster;
    private int streamCount;

    /** Returns the streams that a real storage node sent. Every cluster has the same volume ids. */
    @Override
    public String getInstrumentedClasses() {
        return "org.keelfs.core.report.**:org.keelfs.metadata.**";
    }

    @Override
    public List<byte[]> createSeedInputs() throws IOException {
        List<ByteArrayOutputStream> streams = new ArrayList<>();
        for (NodeReportMessage message : new FuzzedCluster().recordReports()) {
            if (message.hasHello() || streams.isEmpty()) {
                streams.add(new ByteArrayOutputStream());
            }
            message.writeDelimitedTo(streams.getLast());
        }
        return streams.stream().map(ByteArrayOutputStream::toByteArray).toList();
    }

    @Override
    public void runInput(byte[] input) throws IOException {
        if (streamCount++ % STREAMS_PER_CLUSTER == 0) {
            cluster = new FuzzedCluster();
        }
        Connection<NodeReportMessage> connection = cluster.connect(ReportProtocols.REPORT);
        InputStream messages = new ByteArrayInputStream(input);
        try {
            while (messages.available() > 0) {
                connection.send(NodeReportMessage.parseDelimitedFrom(messages));
            }
        } catch (InvalidProtocolBufferException e) {
            // The messages before the malformed one are still delivered.
        }
        cluster.runBriefly();
        connection.close();
    }
}
