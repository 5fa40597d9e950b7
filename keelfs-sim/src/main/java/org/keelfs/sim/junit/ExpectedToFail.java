package org.keelfs.sim.junit;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows an open bug. The test runs, and counts as skipped if it fails with {@link #failure}. It fails if it
 * passes, or fails in any other way, so a broken set-up is noticed.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureInterceptor.class)
public @interface ExpectedToFail {
    /** The bug, as the list of known issues states it. */
    String value();

    /** A regular expression for a part of the {@link AssertionError}'s message, in which each run of white space is one space. */
    String failure();
}
