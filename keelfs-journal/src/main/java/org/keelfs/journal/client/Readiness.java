package org.keelfs.journal.client;

/** A metadata server's rank in elections, lowest first. Among equals the lowest server index wins. */
public enum Readiness {
    /** Tails the log and never becomes a candidate. */
    NOT_ELIGIBLE(0),
    /** Can be elected, but would start in safe mode. */
    ELIGIBLE(1),
    /** Would accept changes at once. */
    READY(2);

    private final int rank;

    Readiness(int rank) {
        this.rank = rank;
    }

    int getRank() {
        return rank;
    }
}
