package reckon.input.csv;

import reckon.sql.Sql;

/**
 * Why a file's column was detected as text.
 *
 * @param fact such as {@code a.csv: line 3 has 'n/a'}
 */
public record TextReason(Content content, String fact) {
    /** From the likeliest to be meant as another type. */
    public enum Content {
        /** Numbers or times, but for a few words such as {@code n/a}, or in another spelling such as {@code 12,50}. */
        VALUES,
        NOTHING,
        CODES,
        WORDS
    }

    public String sentence(String column) {
        return "The column " + Sql.identifier(column) + " is text, since " + fact + ". ";
    }
}
