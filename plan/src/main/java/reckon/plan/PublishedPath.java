package reckon.plan;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * What follows {@code published/} in a pipeline: {@code key/table/file}, matched against real keys and table names.
 * Either may hold a slash, so a longer path has several readings. The ledger's decisions rest on what it matches. In a {@link Project} it leaves out the prefix of the keys, which its methods take and give in full.
 */
public final class PublishedPath {
    private static final int PARTS = 3;
    private static final int MAX_PARTS = 64;

    /** @param start what every name that it matches starts with */
    private record Part(String text, String start, Pattern pattern) {
        static Part of(String prefix, List<String> names) {
            String text = prefix + String.join("/", names);
            return new Part(text, text.split("[*?\\[]", -1)[0], Wildcards.compile(text));
        }

        /** It is asked about every run of seven years, so the usual forms need no pattern. */
        boolean matches(String name) {
            if (!name.startsWith(start)) {
                return false;
            }
            return text.equals(name)
                    || (text.length() == start.length() + 1 && text.endsWith("*"))
                    || (text.length() > start.length() && pattern.matcher(name).matches());
        }
    }

    private record Reading(Part key, Part table) {}

    private final String text;
    private final List<Reading> readings = new ArrayList<>();
    private final Part file;

    public PublishedPath(String text) {
        this(Project.NONE, text);
    }

    public PublishedPath(String project, String text) {
        this.text = text;
        List<String> names = inFull(text);
        if (names.size() < PARTS || names.size() > MAX_PARTS) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE, this + " does not have the form published/<key>/<table>/*.parquet");
        }
        file = Part.of("", List.of(names.removeLast()));
        for (int cut = 1; cut < names.size(); cut++) {
            readings.add(new Reading(
                    Part.of(Project.prefixOf(project), names.subList(0, cut)),
                    Part.of("", names.subList(cut, names.size()))));
        }
    }

    /** A plain folder stands for all that is in it, and {@code **} for the parts that are left out. */
    private static List<String> inFull(String text) {
        List<String> names = new ArrayList<>(List.of(text.split("/")));
        if (!Wildcards.in(text) && !text.endsWith(".parquet")) {
            names.addAll(List.of("**", "*.parquet"));
        }
        int any = names.indexOf("**");
        if (any >= 0) {
            boolean last = any == names.size() - 1;
            names.removeIf("**"::equals);
            names.addAll(any, Collections.nCopies(Math.max(last ? 1 : 0, PARTS - names.size()), "*"));
        }
        return names;
    }

    /** What follows {@code published/}. */
    public String text() {
        return text;
    }

    public boolean matchesKey(String key) {
        return any(reading -> reading.key.matches(key));
    }

    public boolean matches(String key, String table) {
        return any(reading -> reading.table.matches(table) && reading.key.matches(key));
    }

    /** Whether it would match, had it the table's case of letters. */
    public boolean matchesButForCase(String key, String table) {
        return any(reading -> Spelling.same(reading.table.text, table) && reading.key.matches(key));
    }

    /** Under some key, and perhaps in another case of letters. */
    public boolean mayMatchTable(String table) {
        return any(reading -> reading.table.matches(table) || Spelling.same(reading.table.text, table));
    }

    private boolean any(Predicate<Reading> test) {
        for (Reading reading : readings) {
            if (test.test(reading)) {
                return true;
            }
        }
        return false;
    }

    public boolean matchesFile(String name) {
        return file.matches(name);
    }

    /** Whether it spells out this very key. */
    public boolean names(String key) {
        return !key.contains("*") && any(reading -> reading.key.text.equals(key));
    }

    /** Likewise, but characters may stand in brackets, as those of wildcards must. */
    public boolean singlesOut(String key) {
        return names(key)
                || any(reading -> reading.key.text.replaceAll("\\[(.)]", "$1").equals(key));
    }

    /** Those that it {@link #names}. */
    public List<String> namedKeys() {
        return Lists.filter(Lists.map(readings, reading -> reading.key.text), this::names);
    }

    @Override
    public String toString() {
        return "published/" + text;
    }
}
