package reckon.plan;

import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/** One name with {@code *}, {@code ?} and {@code [..]}, as DuckDB matches them. A slash is a character like any other. */
public final class Wildcards {
    private Wildcards() {}

    public static boolean in(String name) {
        return name.contains("*") || name.contains("?") || name.contains("[");
    }

    /** What lies between two stars is taken at its first place and never tried again, so no name takes long. */
    public static Pattern compile(String name) {
        StringBuilder regex = new StringBuilder("(?>");
        int at = 0;
        while (at < name.length()) {
            int character = name.codePointAt(at);
            boolean negated = name.startsWith("[!", at);
            int close = character == '[' ? name.indexOf(']', at + (negated ? 3 : 2)) : -1;
            if (close > 0) {
                regex.append(negated ? "[^" : "[");
                name.substring(at + (negated ? 2 : 1), close)
                        .codePoints()
                        .forEach(member -> regex.append(member == '-' ? "-" : literal(member)));
                regex.append(']');
                at = close + 1;
            } else {
                regex.append(character == '*' ? ")(?>.*?" : character == '?' ? "." : literal(character));
                at += Character.charCount(character);
            }
        }
        try {
            return Pattern.compile(regex.append("\\z)").toString(), Pattern.DOTALL);
        } catch (PatternSyntaxException e) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE, "'" + name + "' is no valid glob: " + e.getDescription(), e);
        }
    }

    private static String literal(int character) {
        return "\\x{" + Integer.toHexString(character) + "}";
    }
}
