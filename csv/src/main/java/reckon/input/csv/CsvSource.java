package reckon.input.csv;

import static reckon.plan.ReckonException.Kind.DATA;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import reckon.input.format.Layout;
import reckon.input.format.ReadOptions;
import reckon.input.format.Settled;
import reckon.input.lines.TextFile;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.Type;

/** What can be said of a source's CSV files only when those of all sites are known. */
public final class CsvSource {

    /** The first of the files that have one layout, and either all have records or all have none. */
    public record Example(String path, Layout layout, boolean hasRecords) {
        CsvDialect dialect() {
            return CsvDialect.of(layout);
        }

        List<String> names() {
            return layout.fields().stream().map(Layout.Field::name).toList();
        }

        /** As its header has them, whatever the pipeline calls them. */
        List<String> ownNames() {
            return Lists.map(
                    Objects.requireNonNullElseGet(dialect().skipped(), () -> RepeatedHeader.namesOf(dialect())),
                    Layout::keyOf);
        }

        Set<String> keys() {
            return ColumnNames.keysOf(names());
        }

        ReckonException failure(String cause) {
            String header = dialect().header().strip();
            return new ReckonException(
                    DATA,
                    path + ": " + (header.isEmpty() ? "it" : "its header " + TextFile.shown(header)) + " " + cause
                            + ".");
        }
    }

    private CsvSource() {}

    /** Refuses a file that is not data of this source, such as an error page or the start of a broken transfer. */
    public static void check(List<Example> examples, boolean mostHaveHeaders, ReadOptions options) {
        Set<List<Object>> seen = new HashSet<>();
        List<Example> files = examples.stream()
                .filter(file -> seen.add(List.of(
                        file.dialect().header(),
                        file.dialect().startsWithWords(),
                        Optional.ofNullable(file.dialect().skipped()),
                        file.names(),
                        file.hasRecords)))
                .toList();
        ColumnNames declared = new ColumnNames(options);
        List<Set<String>> tables = declared.isComplete()
                ? List.of(ColumnNames.keysOf(declared.given()))
                : files.stream()
                        .filter(Example::hasRecords)
                        .map(Example::keys)
                        .distinct()
                        .toList();
        boolean unionByName = options.flag("union_by_name", false);
        Set<String> headers = files.stream()
                .filter(Example::hasRecords)
                .map(file -> file.dialect().header().strip())
                .collect(Collectors.toSet());
        List<Example> headed = files.stream()
                .filter(file -> !file.dialect().header().isEmpty())
                .toList();
        for (Example file : files) {
            if (!options.has("header")) {
                checkPassedOrder(file, declared, !headed.isEmpty());
            }
            if (!file.hasRecords && !file.dialect().header().isEmpty()) {
                checkLoneHeader(file, tables, unionByName);
                if (options.has("names")
                        && !headers.isEmpty()
                        && !headers.contains(file.dialect().header().strip())) {
                    throw file.failure("is not that of a file with records, and no record follows it");
                }
            } else if (!headed.isEmpty() && file.dialect().startsWithWords()) {
                throw file.failure("starts with a line that has no number and none of the columns "
                        + String.join(", ", declared.given()) + ", while other files have a header");
            } else if (mostHaveHeaders
                    && declared.isComplete()
                    && file.hasRecords
                    && file.dialect().header().isEmpty()) {
                checkDeclaredOrder(file, headed, declared.given());
            }
        }
        checkRelated(files, tables);
        checkByPosition(
                files.stream()
                        .filter(file -> options.has("names") || file.dialect().skipped() != null)
                        .toList(),
                files.stream().anyMatch(file -> !file.ownNames().isEmpty()));
    }

    /**
     * A depot without the title loses its header to skip, and its records then go by position. Where every header is
     * passed and has names of its own, that is how the pipeline renames the columns.
     */
    private static void checkPassedOrder(Example file, ColumnNames declared, boolean othersGoByName) {
        List<String> passed = Objects.requireNonNullElse(file.dialect().skipped(), List.of());
        boolean moved = IntStream.range(
                        0, Math.min(passed.size(), declared.given().size()))
                .anyMatch(at -> declared.known(List.of(passed.get(at))) > 0
                        && declared.known(
                                        List.of(passed.get(at), declared.given().get(at)))
                                > 1);
        if (moved && (othersGoByName || declared.known(passed) >= passed.size())) {
            throw file.failure(
                    "has a header that skip passes, with the columns in another order. Give all files the same title, or header = false to go by position");
        }
    }

    /** A file without a header goes by the declared order. If it is the exception, some header must have that order too. */
    private static void checkDeclaredOrder(Example bare, List<Example> headed, List<String> declared) {
        List<String> keys = Lists.map(declared, Layout::keyOf);
        if (headed.stream()
                .noneMatch(file -> Lists.map(file.names(), Layout::keyOf).equals(keys))) {
            throw bare.failure("has no header, and that of " + headed.getFirst().path
                    + " is not in the order of the option columns. Give it a header, or declare that order");
        }
    }

    /** Where the pipeline names the columns by position, with names or by skipping the header. */
    private static void checkByPosition(List<Example> files, boolean anyNames) {
        Map<Set<String>, Example> byNames = new HashMap<>();
        for (Example file : files) {
            if (anyNames && List.of().equals(file.dialect().skipped())) {
                throw file.failure("has a record where other files have their header, and skip would pass it");
            }
            Example first = byNames.putIfAbsent(Set.copyOf(file.ownNames()), file);
            if (first != null && !first.ownNames().equals(file.ownNames())) {
                throw file.failure("has the columns of " + first.path + " in another order. Let the headers name them");
            }
        }
    }

    /** Of two files that have no column in common, the one with fewer is the likelier stranger. */
    private static void checkRelated(List<Example> files, List<Set<String>> tables) {
        Map<String, Integer> holders = new HashMap<>();
        tables.forEach(table -> table.forEach(key -> holders.merge(key, 1, Integer::sum)));
        files.stream()
                .filter(file -> tables.size() > 1 && file.hasRecords)
                .filter(file -> file.keys().stream().allMatch(key -> holders.getOrDefault(key, 0) == 1))
                .min(Comparator.comparingInt(file -> file.names().size()))
                .ifPresent(stranger -> {
                    Example other = files.stream()
                            .filter(file -> !file.keys().equals(stranger.keys()))
                            .findFirst()
                            .orElseThrow();
                    throw stranger.failure(
                            "has none of the columns of " + other.path + ": " + String.join(", ", other.names()));
                });
    }

    /** A file without records is not scanned, so nothing else would miss its columns. */
    private static void checkLoneHeader(Example file, List<Set<String>> tables, boolean unionByName) {
        Set<String> keys = file.keys();
        if (!file.dialect().header().matches("(?s).*[\r\n]") && !tables.contains(keys)) {
            throw file.failure("has no line break and no record after it, so the file seems to be cut short");
        }
        if (tables.isEmpty()
                && keys.size() == 1
                && !file.dialect().columns().getFirst().declared()) {
            throw file.failure("is all that it has. If that is an empty table and not a message, declare its column");
        }
        Set<String> missing = new TreeSet<>(tables.isEmpty() ? Set.of() : tables.getFirst());
        tables.forEach(missing::retainAll);
        boolean foreign = !tables.isEmpty() && tables.stream().allMatch(table -> Collections.disjoint(table, keys));
        missing.removeAll(keys);
        missing.removeIf(key -> Layout.keyOf("/" + file.path).contains("/" + key + "="));
        if (foreign || (!missing.isEmpty() && !unionByName)) {
            throw file.failure(
                    "lacks the columns " + String.join(", ", foreign ? new TreeSet<>(tables.getFirst()) : missing)
                            + ", and no record follows it");
        }
    }

    /**
     * The layout as a scan needs it: with the source's types, and without what only admission needs.
     *
     * @param doubts says of each column what its scan is to watch for
     */
    public static Layout settle(Layout layout, List<Source.Field> fields, UnaryOperator<CsvColumn> doubts) {
        Map<String, Type> types = new HashMap<>();
        fields.forEach(field -> types.put(Layout.keyOf(field.name()), field.type()));
        CsvDialect dialect = CsvDialect.of(layout);
        List<CsvColumn> columns = dialect.columns().stream()
                .map(column -> column.with(types.get(Layout.keyOf(column.name())), column.spelling()))
                .map(doubts)
                .toList();
        return new Layout(
                columns.stream()
                        .map(column -> new Layout.Field(column.name(), Type.VARCHAR))
                        .toList(),
                dialect.with(columns));
    }

    /** The layout by which a scan of the same file gives its rejects, as {@link Settled#REJECT_FIELDS}. */
    public static Layout listingRejects(Layout settled) {
        return new Layout(
                Settled.REJECT_FIELDS.stream()
                        .map(field -> new Layout.Field(field.name(), field.type()))
                        .toList(),
                CsvDialect.of(settled).listingRejects());
    }
}
