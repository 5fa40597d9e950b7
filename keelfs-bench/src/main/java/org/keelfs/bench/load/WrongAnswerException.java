package org.keelfs.bench.load;

import java.util.Objects;

/** The system under test answered, but not with what the dataset and the acknowledged changes imply. */
final class WrongAnswerException extends RuntimeException {
    WrongAnswerException(String message) {
        super(message);
    }

    static void checkEqual(String quantity, long expected, long actual) {
        if (expected != actual) {
            checkEqual(quantity, Long.toString(expected), Long.toString(actual));
        }
    }

    static void checkEqual(String quantity, Object expected, Object actual) {
        if (!Objects.equals(expected, actual)) {
            throw new WrongAnswerException(quantity + ": expected " + expected + ", got " + actual);
        }
    }
}
