package org.keelfs.journal.protocol;

import org.keelfs.journal.proto.JournalIdentity;

/** Operations on the identity of a journal. Positions of two journals cannot be compared. */
public final class JournalIdentities {
    private JournalIdentities() {}

    public static JournalIdentity of(long namespaceId, long restoreEpoch) {
        return JournalIdentity.newBuilder()
                .setNamespaceId(namespaceId)
                .setRestoreEpoch(restoreEpoch)
                .build();
    }

    /** Returns {@code identity} as marks and watermarks store it: empty while the namespace id is unknown. */
    public static JournalIdentity toStoredForm(JournalIdentity identity) {
        return identity.getNamespaceId() == 0 ? JournalIdentity.getDefaultInstance() : identity;
    }

    /**
     * Returns whether a directory with identity {@code own} must yield to a majority of nodes that report {@code majority}.
     * Nodes without a namespace id may have been formatted by mistake, so only a later restore gives them precedence.
     */
    public static boolean hasPrecedence(JournalIdentity majority, JournalIdentity own) {
        return majority.getNamespaceId() != 0 || majority.getRestoreEpoch() > own.getRestoreEpoch();
    }

    public static String formatNamespaceId(long namespaceId) {
        return namespaceId == 0 ? "no namespace id" : "namespace id " + Long.toHexString(namespaceId);
    }
}
