package org.keelfs.bench.dataset;

import java.util.HexFormat;

/** Creates names of 15 to 60 bytes. Names with the same prefix sort in the order of their index. */
final class NameGenerator {
    private static final int MIN_LENGTH = 15;
    private static final int MAX_LENGTH = 60;
    private static final String FLOW_CELL_ALPHABET = "ACGTHKLMNVWXY257";
    private static final HexFormat HEX = HexFormat.of().withUpperCase();

    private final SeededHash hash;

    NameGenerator(SeededHash hash) {
        this.hash = hash;
    }

    String createName(String prefix, int index, String suffix) {
        int length = MIN_LENGTH + hash.getInt(index, MAX_LENGTH - MIN_LENGTH + 1);
        StringBuilder name = new StringBuilder(MAX_LENGTH).append(prefix);
        name.append(HEX.toHexDigits(index)).append('_');
        long bits = hash.getLong(~index);
        while (name.length() + suffix.length() < length) {
            name.append(FLOW_CELL_ALPHABET.charAt((int) bits & 15));
            bits = Long.rotateRight(bits, 3);
        }
        return name.append(suffix).toString();
    }
}
