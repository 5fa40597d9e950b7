package org.keelfs.test.fuzz;

import java.io.IOException;
import java.util.List;

/** One parser under Jazzer. Any exception that leaves {@link #runInput} is a finding. */
interface FuzzTarget {
    /** Returns the classes whose coverage guides the fuzzer, as patterns separated by colons. */
    String getInstrumentedClasses();

    /** Returns valid inputs, from which the mutations start. */
    List<byte[]> createSeedInputs() throws IOException;

    void runInput(byte[] input) throws IOException;
}
