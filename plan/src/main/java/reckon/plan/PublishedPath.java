package reckon.plan;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;

/**
 * What follows {@code published/} in a pipeline: {@code key/table/file}, matched against real keys and table names.
 * Either may hold a slash, so a longer path has several readings. The ledger's decisions rest on what it matches.
 */
public final class PublishedPath {
    private static final int PARTS = 3;
    private static final int MAX_PARTS = 64;

    private record Part(String text, Pattern pattern) {
        Part(List<String> names) {
            this(String.join("/", names), Wildcards.compile(String.join("/", names)));
        }

        boolean matches(String name) {
            return text.equals(name) || pattern.matcher(name).matches();
        }
    }

    private record Reading(Part key, Part table) {}

    private final String text;
    private final List<Reading> readings = new ArrayList<>();
    private final Part file;

    public PublishedPath(String text) {
        this.text = text;
        List<String> names = inFull(text);
        if (names.size() < PARTS || names.size() > MAX_PARTS) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE, this + " does not have the form published/<key>/<table>/*.parquet");
        }
        file = new Part(List.of(names.removeLast()));
        for (int cut = 1; cut < names.size(); cut++) {
            readings.add(new Reading(new Part(names.subList(0, cut)), new Part(names.subList(cut, names.size()))));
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

    public boolean matchesKey(String key) {
        return readings.stream().anyMatch(reading -> reading.key.matches(key));
    }

    public boolean matches(String key, String table) {
        return readings.stream().anyMatch(reading -> reading.key.matches(key) && reading.table.matches(table));
    }

    /** Whether it would match, had it the table's case of letters. */
    public boolean matchesButForCase(String key, String table) {
        return readings.stream()
                .anyMatch(reading -> reading.key.matches(key) && reading.table.text.equalsIgnoreCase(table));
    }

    public boolean matchesFile(String name) {
        return file.matches(name);
    }

    /** Whether it spells out this very key. */
    public boolean names(String key) {
        return !key.contains("*") && readings.stream().anyMatch(reading -> reading.key.text.equals(key));
    }

    @Override
    public String toString() {
        return "published/" + text;
    }
}
