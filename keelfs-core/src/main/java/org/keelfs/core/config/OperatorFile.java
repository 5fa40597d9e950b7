package org.keelfs.core.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The syntax that the configuration, rack and group files share. They are UTF-8, and {@code #} starts a comment at the start
 * of a line or after a space.
 */
public final class OperatorFile {
    private static final Pattern SPACE = Pattern.compile("\\h");
    private static final Pattern COMMENT = Pattern.compile("(^| )#.*", Pattern.DOTALL);

    /** Invisible characters and typographic quotes come from pasted text, and U+FFFD replaces bytes that are not UTF-8. */
    private static final Pattern INVALID_CHARACTER =
            Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}\\p{Pi}\\p{Pf}\\u201A\\u201E\\uFFFD]");

    /** A line that is not blank, without its comment and the spaces around it. The first has the {@code number} 1. */
    public record Line(Path file, int number, String text) {
        public String getLocation() {
            return file + ":" + number;
        }

        public ConfigurationException createError(String problem) {
            String visibleText = INVALID_CHARACTER.matcher(text).replaceAll("?");
            return new ConfigurationException(getLocation() + ": invalid line '" + visibleText + "': " + problem);
        }
    }

    private OperatorFile() {}

    /** Throws {@link ConfigurationException} if the file is unreadable, or a line has an invalid character. */
    public static List<Line> readLines(Path file) {
        String content;
        try {
            content = new String(Files.readAllBytes(file), UTF_8);
        } catch (IOException e) {
            throw new ConfigurationException(file + ": cannot read it: " + e, e);
        }
        List<String> texts = content.replace("\uFEFF", "").lines().toList();
        List<Line> lines = new ArrayList<>();
        for (int index = 0; index < texts.size(); index++) {
            String text = SPACE.matcher(texts.get(index)).replaceAll(" ");
            Line line = new Line(
                    file, index + 1, COMMENT.matcher(text).replaceFirst("").strip());
            findInvalidCharacter(line.text()).ifPresent(problem -> {
                throw line.createError(problem);
            });
            if (!line.text().isEmpty()) {
                lines.add(line);
            }
        }
        return lines;
    }

    /** Describes the first character of {@code text} that no name, path or number is meant to have. */
    public static Optional<String> findInvalidCharacter(String text) {
        return INVALID_CHARACTER
                .matcher(text)
                .results()
                .findFirst()
                .map(match -> match.group().codePointAt(0))
                .map(character -> character == 0xFFFD || character == 0
                        ? "it is not UTF-8 text"
                        : "remove the character U+%04X (%s)".formatted(character, Character.getName(character)));
    }
}
