package reckon.input.lines;

import org.jspecify.annotations.Nullable;

/**
 * A record that breaks a rule.
 *
 * @param offset where it starts in the file's text
 * @param column null if no single one is at fault
 * @param text all of it, as it stands in the file
 */
public record BadRecord(long offset, @Nullable String column, String text, String cause) {

    public BadRecord and(String sentence) {
        return new BadRecord(offset, column, text, cause + ". " + sentence);
    }
}
