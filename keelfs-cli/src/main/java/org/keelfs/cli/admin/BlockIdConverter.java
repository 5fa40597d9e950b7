package org.keelfs.cli.admin;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a block id as a number, or as HDFS clients print it: {@code blk_ID} or {@code blk_ID_STAMP}. */
final class BlockIdConverter implements ITypeConverter<Long> {
    private static final Pattern BLOCK_NAME = Pattern.compile("(?i)(?:blk_)?([0-9]{1,19})(?:_[0-9]+)?");

    @Override
    public Long convert(String text) {
        Matcher matcher = BLOCK_NAME.matcher(text.strip());
        if (!matcher.matches() || Long.parseUnsignedLong(matcher.group(1)) < 0) {
            throw new TypeConversionException("expected a block id such as 42 or blk_42_1007, got '" + text + "'");
        }
        return Long.valueOf(matcher.group(1));
    }
}
