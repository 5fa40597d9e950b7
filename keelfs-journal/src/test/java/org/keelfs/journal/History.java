package org.keelfs.journal;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.keelfs.core.member.proto.Membership;
import org.keelfs.core.version.FeatureVersion;

/** The one sequence of committed records, against which every server's observations are checked. */
final class History {
    private final NavigableMap<Long, ByteString> records = new TreeMap<>();
    private final Set<Long> promotedEpochs = new HashSet<>();
    private long acknowledgedId;

    private long namespaceId;
    private int featureVersion = FeatureVersion.V1;
    private final NavigableMap<Integer, Membership> membershipsByVersion = new TreeMap<>();

    History() {
        records.put(0L, ByteString.EMPTY);
    }

    /** Returns the id that a server passes to the journal when it is promoted. It is 0 by default, as before feature version 3. */
    long getNamespaceId() {
        return namespaceId;
    }

    void setNamespaceId(long namespaceId) {
        this.namespaceId = namespaceId;
    }

    /** Checks that {@code record} is committed at {@code transactionId}, right after the one at {@code previousId}. */
    void observeCommit(long previousId, long transactionId, ByteString record) {
        if (transactionId > records.lastKey()) {
            records.put(transactionId, record);
        }
        assertThat(records.get(transactionId))
                .as("the record at transaction %d", transactionId)
                .isEqualTo(record);
        assertThat(records.lowerKey(transactionId))
                .as("the record before transaction %d", transactionId)
                .isEqualTo(previousId);
    }

    int getFeatureVersion() {
        return featureVersion;
    }

    void setFeatureVersion(int featureVersion) {
        this.featureVersion = featureVersion;
    }

    /** Lets the next active server record a membership. */
    void enableMembership() {
        namespaceId = 1;
        featureVersion = FeatureVersion.MEMBERSHIP;
    }

    /** Checks that no process has known another membership with the same version. */
    void observeMembership(Membership membership) {
        assertThat(membershipsByVersion.computeIfAbsent(membership.getVersion(), _ -> membership))
                .isEqualTo(membership);
    }

    void observeAcknowledgement(long transactionId) {
        acknowledgedId = Math.max(acknowledgedId, transactionId);
    }

    void observePromotion(long epoch) {
        assertThat(promotedEpochs.add(epoch)).as("epoch %d is new", epoch).isTrue();
    }

    /** Returns the last transaction that a reply has exposed. */
    long getAcknowledgedId() {
        return acknowledgedId;
    }

    int getPromotionCount() {
        return promotedEpochs.size();
    }
}
