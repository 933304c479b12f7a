package reckon.input;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import reckon.plan.ReckonException;
import reckon.plan.SourceSpec;

/** A path under the root with {@code *}, {@code ?}, {@code [..]} and {@code **}, as DuckDB matches them. */
final class Glob {
    private static final int MAX_LENGTH = 4096;
    private static final int MAX_STARS = 16;

    private final String text;
    /** The names before the first wildcard, with a slash between them. */
    private final String prefix;

    private final Pattern files;
    private final List<Pattern> folders = new ArrayList<>();
    private final boolean anyDepth;

    static List<Glob> allOf(SourceSpec spec) {
        String extension = spec.format().name().toLowerCase(Locale.ROOT);
        return spec.globs().stream().map(text -> new Glob(text, extension)).toList();
    }

    /** @param extension of the files that a plain path stands for if it is a folder */
    Glob(String text, String extension) {
        this.text = text;
        List<String> names = namesOf(text);
        int plain = (int) names.stream().takeWhile(name -> !hasWildcard(name)).count();
        prefix = String.join("/", names.subList(0, plain));
        anyDepth = names.contains("**") || plain == names.size();
        StringBuilder regex = new StringBuilder();
        for (int i = 0; i < names.size(); i++) {
            boolean last = i == names.size() - 1;
            if (names.get(i).equals("**")) {
                regex.append(last ? ".+" : "(?:.*/)?");
            } else {
                regex.append(regexOf(names.get(i))).append(last ? "" : "/");
                if ((!last || plain == names.size()) && folders.size() == i) {
                    folders.add(compile(regexOf(names.get(i))));
                }
            }
        }
        if (plain == names.size()) {
            regex.append(names.isEmpty() ? ".*\\." + extension : "(?:/.*\\." + extension + ")?");
        }
        files = compile(regex.toString());
    }

    /** Makes DuckDB read exactly this file, whatever characters its name has. */
    static String escape(String path) {
        return path.replaceAll("[*?\\[]", "[$0]");
    }

    String prefix() {
        return prefix;
    }

    boolean matches(String path) {
        return files.matcher(path).matches();
    }

    /** Whether a file somewhere in this folder could match. */
    boolean mayMatchIn(String folder) {
        String[] names = folder.split("/");
        for (int i = 0; i < Math.min(names.length, folders.size()); i++) {
            if (!folders.get(i).matcher(names[i]).matches()) {
                return false;
            }
        }
        return anyDepth || names.length <= folders.size();
    }

    private static List<String> namesOf(String text) {
        List<String> names = new ArrayList<>(List.of(text.split("/")));
        if (text.isEmpty()
                || text.startsWith("/")
                || text.contains("://")
                || names.contains("..")
                || text.contains("\0")) {
            throw new ReckonException(
                    USAGE, "The path '" + text + "' is outside the run's input. Paths are relative to --input.");
        }
        if (text.length() > MAX_LENGTH || text.chars().filter(c -> c == '*').count() > MAX_STARS) {
            throw new ReckonException(
                    USAGE, "A path may have at most " + MAX_LENGTH + " characters and " + MAX_STARS + " stars.");
        }
        names.removeIf(name -> name.isEmpty() || name.equals("."));
        return names;
    }

    private static boolean hasWildcard(String name) {
        return name.contains("*") || name.contains("?") || name.contains("[");
    }

    private static String regexOf(String name) {
        StringBuilder regex = new StringBuilder();
        int at = 0;
        while (at < name.length()) {
            int character = name.codePointAt(at);
            boolean negated = name.startsWith("[!", at);
            int close = character == '[' ? name.indexOf(']', at + (negated ? 3 : 2)) : -1;
            if (close > 0) {
                regex.append(negated ? "[^/" : "[");
                name.substring(at + (negated ? 2 : 1), close)
                        .codePoints()
                        .forEach(member -> regex.append(member == '-' ? "-" : literal(member)));
                regex.append(']');
                at = close + 1;
            } else {
                regex.append(character == '*' ? "[^/]*" : character == '?' ? "[^/]" : literal(character));
                at += Character.charCount(character);
            }
        }
        return regex.toString();
    }

    private static String literal(int character) {
        return "\\x{" + Integer.toHexString(character) + "}";
    }

    private Pattern compile(String regex) {
        try {
            return Pattern.compile(regex, Pattern.DOTALL);
        } catch (PatternSyntaxException e) {
            throw new ReckonException(USAGE, "The path '" + text + "' is no valid glob: " + e.getDescription(), e);
        }
    }

    @Override
    public String toString() {
        return text;
    }
}
