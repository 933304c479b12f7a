package reckon.sql.text;

import java.util.Locale;

/**
 * A word, quoted name, string or other character of a pipeline file.
 *
 * @param text without its quotes, if it has any
 * @param start its first character in the file
 * @param line from 1
 */
public record Token(Kind kind, String text, int start, int end, int line) {
    public enum Kind {
        WORD,
        QUOTED_NAME,
        STRING,
        SYMBOL
    }

    /** Whether it is this keyword or symbol. */
    public boolean is(String expected) {
        return (kind == Kind.WORD || kind == Kind.SYMBOL) && text.equalsIgnoreCase(expected);
    }

    /** In lower case, or empty if it is no name. */
    public String name() {
        return kind == Kind.WORD || kind == Kind.QUOTED_NAME ? text.toLowerCase(Locale.ROOT) : "";
    }

    /** How it changes the depth of brackets. */
    public int nesting() {
        return kind != Kind.SYMBOL ? 0 : "([{".contains(text) ? 1 : ")]}".contains(text) ? -1 : 0;
    }
}
