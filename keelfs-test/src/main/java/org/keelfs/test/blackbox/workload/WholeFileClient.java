package org.keelfs.test.blackbox.workload;

import java.util.List;
import org.keelfs.test.blackbox.history.ClientType;
import org.keelfs.test.blackbox.history.Reply;
import org.keelfs.test.blackbox.history.Request;

/** Sends and records calls on whole files, for one thread. */
interface WholeFileClient {
    ClientType getClientType();

    /** Returns the kinds of read that this client has. */
    List<Request.Kind> getQueryKinds();

    Reply recordCall(Request request) throws InterruptedException;
}
