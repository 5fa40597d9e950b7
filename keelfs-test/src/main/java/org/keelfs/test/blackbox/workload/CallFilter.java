package org.keelfs.test.blackbox.workload;

import org.keelfs.test.blackbox.history.ClientType;
import org.keelfs.test.blackbox.history.Request.Kind;

/** Decides whether a client may send a call on a whole file now. Every call that is sent is checked. */
public interface CallFilter {
    CallFilter PERMIT_ALL = (_, _, _) -> true;

    boolean permitsCall(ClientType clientType, Kind kind, int blockCount);
}
