package reckon.sql.reference;

import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.plan.Plural;
import reckon.plan.ReckonException;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.database.Databases;
import reckon.sql.database.Session;

/**
 * How two sets of outputs differ. A set is a folder with one subfolder of Parquet files for each table. Equal tables
 * have the same names, columns, types and rows, counting repeats.
 *
 * @param tables how many were expected
 * @param otherForms where tables that are equal in SQL's eyes look different, as with -0.0 for 0.0 or 30 days for a month
 */
public record OutputComparison(int tables, List<String> differences, List<String> otherForms) {
    private static final String ALL = "**/*.parquet";
    private static final Pattern TYPES_WITH_FORMS = Pattern.compile("FLOAT|DOUBLE|INTERVAL");

    public static OutputComparison of(Path expected, Path actual) {
        try {
            Path spill = Files.createTempDirectory("reckon-compare");
            List<Path> folders = List.of(expected.toRealPath(), actual.toRealPath());
            int threads = Runtime.getRuntime().availableProcessors();
            try (Session session =
                    new Session(Databases.open(new Databases.Settings(threads, 0, spill, "UTC", folders, "")))) {
                return compare(session, folders.getFirst(), folders.getLast());
            } finally {
                PathUtils.deleteDirectory(spill);
            }
        } catch (IOException | SQLException e) {
            throw new ReckonException(ReckonException.Kind.USAGE, "cannot compare the outputs: " + e, e);
        }
    }

    /** For many small comparisons, on a database that may read both folders. */
    public static OutputComparison of(Connection database, Path expected, Path actual) {
        try {
            return compare(new Session(database), expected, actual);
        } catch (IOException e) {
            throw new ReckonException(ReckonException.Kind.USAGE, "cannot compare the outputs: " + e, e);
        }
    }

    public boolean isEqual() {
        return differences.isEmpty();
    }

    public boolean isIdentical() {
        return isEqual() && otherForms.isEmpty();
    }

    @Override
    public String toString() {
        return isIdentical()
                ? "equal: " + Plural.of(tables, "table")
                : String.join("; ", Lists.join(differences, otherForms));
    }

    private static OutputComparison compare(Session session, Path expected, Path actual) throws IOException {
        SortedSet<String> wanted = tables(expected);
        SortedSet<String> found = tables(actual);
        SortedSet<String> all = new TreeSet<>(wanted);
        all.addAll(found);
        List<String> differences = new ArrayList<>();
        List<String> otherForms = new ArrayList<>();
        for (String table : all) {
            String difference = wanted.contains(table) && found.contains(table)
                    ? difference(session, expected.resolve(table), actual.resolve(table))
                    : "on one side only";
            if (!difference.isEmpty()) {
                differences.add(table + ": " + difference);
            } else if (looksDifferent(session, expected.resolve(table), actual.resolve(table))) {
                otherForms.add(
                        table + ": has equal values in another form, such as -0.0 for 0.0, or 30 days for a month");
            }
        }
        if (wanted.isEmpty()) {
            differences.add("no tables to compare");
        }
        return new OutputComparison(wanted.size(), List.copyOf(differences), List.copyOf(otherForms));
    }

    private static SortedSet<String> tables(Path folder) throws IOException {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.filter(entry -> Files.isDirectory(entry) || isTableInOneFile(entry))
                    .map(entry -> entry.getFileName().toString())
                    .collect(Collectors.toCollection(TreeSet::new));
        }
    }

    private static String difference(Session session, Path expected, Path actual) throws IOException {
        try {
            requireComparable(session, expected);
            requireComparable(session, actual);
            return unlikeFiles(session, expected)
                    .or(() -> unlikeFiles(session, actual))
                    .orElseGet(() -> difference(session, files(expected, ALL), files(actual, ALL)));
        } catch (Refusal unreadable) {
            return String.valueOf(unreadable.getMessage());
        }
    }

    /** Refuses a table of which DuckDB would pass over a part, or round one. */
    private static void requireComparable(Session session, Path table) throws IOException {
        if (!Files.isDirectory(table)) {
            throw new Refusal(table + " cannot be compared; put it into a folder with its table's name");
        }
        try (Stream<Path> entries = Files.walk(table, FileVisitOption.FOLLOW_LINKS)) {
            for (Path entry : entries.skip(1).toList()) {
                String name = entry.getFileName().toString();
                if (Files.isDirectory(entry) && name.contains("=")) {
                    throw new Refusal(
                            entry + " cannot be compared; write its key as a column, into a folder without one");
                }
                if (!Files.isDirectory(entry) && isData(entry) && !name.endsWith(".parquet")) {
                    throw new Refusal(entry + " cannot be compared; only files that end in .parquet are read");
                }
            }
        }
        List<@Nullable String> wide = session.column("SELECT name FROM parquet_schema("
                + Sql.literal(Sql.glob(table.toString()) + "/" + ALL) + ") WHERE precision > 38");
        if (!wide.isEmpty()) {
            throw new Refusal("the column " + wide.getFirst() + " of " + table
                    + " cannot be compared; write it as a DECIMAL of up to 38 digits");
        }
    }

    private static boolean isTableInOneFile(Path file) {
        return isData(file) && file.toString().matches("(?is).*\\.(parquet|parq|pq|csv)(\\.\\w+)?");
    }

    /** Unlike the markers and checksums that writers leave beside their rows. */
    private static boolean isData(Path file) {
        return !file.getFileName().toString().matches("(?s)[_.].*");
    }

    /** Files of earlier releases have not kept a NaN's sign. */
    private static boolean looksDifferent(Session session, Path expected, Path actual) {
        String forms = "(SELECT *, replace(CAST(COLUMNS(*) AS VARCHAR), '-nan', 'nan') FROM %s)";
        return TYPES_WITH_FORMS.matcher(columns(session, files(expected, ALL))).find()
                && !surplus(session, forms.formatted(files(expected, ALL)), forms.formatted(files(actual, ALL)))
                        .equals("0");
    }

    /** Read together, a table's files would all be cast to the columns of the first. */
    private static Optional<String> unlikeFiles(Session session, Path table) {
        Map<String, String> firstWithColumns = new LinkedHashMap<>();
        for (String found : session.column("FROM glob(" + Sql.literal(Sql.glob(table.toString()) + "/" + ALL) + ")")) {
            String file = String.valueOf(found);
            firstWithColumns.putIfAbsent(columns(session, read(Sql.glob(file))), file);
        }
        return firstWithColumns.size() < 2
                ? Optional.empty()
                : Optional.of(firstWithColumns.entrySet().stream()
                        .map(file -> file.getValue() + " has " + file.getKey())
                        .collect(Collectors.joining(", but ")));
    }

    static String files(Path table, String pattern) {
        return read(Sql.glob(table.toString()) + "/" + pattern);
    }

    private static String read(String glob) {
        return "read_parquet(" + Sql.literal(glob) + ", hive_partitioning = false)";
    }

    /** Empty if the two tables are equal. */
    static String difference(Session session, String expected, String actual) {
        String wanted = columns(session, expected);
        String found = columns(session, actual);
        if (!wanted.equals(found)) {
            return "has " + found + ", not " + wanted;
        }
        String missing = surplus(session, expected, actual);
        String extra = surplus(session, actual, expected);
        return missing.equals("0") && extra.equals("0")
                ? ""
                : Plural.of(Long.parseLong(missing), "row") + " missing, " + Plural.of(Long.parseLong(extra), "row")
                        + " extra";
    }

    private static String columns(Session session, String table) {
        return String.valueOf(
                session.column("SELECT column_name || ' ' || column_type FROM (DESCRIBE FROM " + table + ")"));
    }

    private static String surplus(Session session, String table, String other) {
        return String.valueOf(
                session.evaluate("SELECT count(*) FROM (FROM " + table + " EXCEPT ALL FROM " + other + ")"));
    }
}
