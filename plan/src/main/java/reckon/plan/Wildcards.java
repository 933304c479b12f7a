package reckon.plan;

import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/** One name with {@code *}, {@code ?} and {@code [..]}, as DuckDB matches them. */
public final class Wildcards {
    private Wildcards() {}

    public static boolean in(String name) {
        return name.contains("*") || name.contains("?") || name.contains("[");
    }

    /** For a name in which a slash is a character like any other. */
    static Pattern compile(String name) {
        try {
            return Pattern.compile(regexOf(name, "."), Pattern.DOTALL);
        } catch (PatternSyntaxException e) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE, "'" + name + "' is no valid glob: " + e.getDescription(), e);
        }
    }

    /**
     * What lies between two stars is taken at its first place and never tried again, so no name takes long.
     *
     * @param any matches one character of a name
     */
    public static String regexOf(String name, String any) {
        StringBuilder regex = new StringBuilder("(?>");
        int at = 0;
        while (at < name.length()) {
            int character = name.codePointAt(at);
            boolean negated = name.startsWith("[!", at);
            int close = character == '[' ? name.indexOf(']', at + (negated ? 3 : 2)) : -1;
            if (close > 0) {
                regex.append(negated ? "(?=" + any + ")[^" : "[");
                name.substring(at + (negated ? 2 : 1), close)
                        .codePoints()
                        .forEach(member -> regex.append(member == '-' ? "-" : literal(member)));
                regex.append(']');
                at = close + 1;
            } else {
                regex.append(character == '*' ? ")(?>" + any + "*?" : character == '?' ? any : literal(character));
                at += Character.charCount(character);
            }
        }
        return regex.append("(?!").append(any).append("))").toString();
    }

    private static String literal(int character) {
        return "\\x{" + Integer.toHexString(character) + "}";
    }
}
