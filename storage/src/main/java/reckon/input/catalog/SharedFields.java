package reckon.input.catalog;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import reckon.input.pin.Pin;
import reckon.input.site.CsvVoters;
import reckon.input.site.InputSite;
import reckon.input.site.InputSite.Survey;
import reckon.input.site.Layout;
import reckon.input.types.StoredTypes;
import reckon.input.types.Widening;
import reckon.plan.Format;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Type;
import reckon.sql.DeclaredOrder;
import reckon.sql.PublishedTypes;

/**
 * Settles a source's columns: every name that some file has, in a type that does not depend on the files' order. A
 * file that lacks a column or does not fit its type is refused only by a scan of that column (see {@link Pin}), so
 * that one depot's extra column does not stop a pipeline that never looks at it.
 */
final class SharedFields {
    private final String name;
    private final SortedMap<Type, Integer> votes = new TreeMap<>(Comparator.comparing(Type::sql));
    private final Type firstType;
    private double bytes;

    private SharedFields(String name, Type firstType) {
        this.name = name;
        this.firstType = firstType;
    }

    static List<Source.Field> of(
            Format format,
            List<AgreedFile> files,
            List<Survey> surveys,
            List<Source.Field> partitions,
            ReadOptions options) {
        return of(format, files, surveys, partitions, options, Optional.empty());
    }

    static List<Source.Field> of(
            Format format,
            List<AgreedFile> files,
            List<Survey> surveys,
            List<Source.Field> partitions,
            ReadOptions options,
            Optional<LentTypes> lent) {
        SequencedMap<String, SharedFields> columns = new LinkedHashMap<>();
        // The columns of a file without rows count only if there is nothing else.
        boolean anyRows = files.stream().anyMatch(AgreedFile::hasRows);
        for (AgreedFile file : AgreedFile.examples(files)) {
            if (file.hasRows() || !anyRows) {
                List<Layout.Field> own = file.layout().fields();
                Layout.checkDistinct(
                        own.stream().map(Layout.Field::name).toList(),
                        file.file().path());
                own.forEach(field -> columns.computeIfAbsent(
                        Layout.keyOf(field.name()), _ -> new SharedFields(field.name(), field.type())));
            }
        }
        count(columns, files, surveys);
        lent.ifPresent(types -> borrow(types, columns, anyRows));
        if (format == Format.CSV) {
            countVoters(columns, files);
        }
        boolean toText = options.unionByName();
        Map<String, Type> published = format == Format.PARQUET ? PublishedSources.declaredTypes(options) : Map.of();
        SequencedMap<String, Source.Field> fields = new LinkedHashMap<>();
        columns.forEach((key, column) -> {
            Type own =
                    StoredTypes.filled(column.type(format, toText), published.getOrDefault(key, StoredTypes.NOTHING));
            fields.put(key, StoredTypes.fieldOf(column.name, own, (long) column.bytes));
        });
        if (format == Format.CSV && options.has("columns")) {
            long columnBytes = fields.values().stream()
                    .mapToLong(Source.Field::bytes)
                    .max()
                    .orElse(0);
            fields.clear();
            options.fields("columns")
                    .forEach(field -> fields.put(
                            Layout.keyOf(field.name()), new Source.Field(field.name(), field.type(), columnBytes)));
        } else if (format == Format.CSV && !options.isList("types")) {
            options.fields("types").forEach(field -> checkKnown("types", field.name(), files.getFirst(), fields));
        }
        if (format == Format.CSV) {
            options.texts("force_not_null")
                    .forEach(name -> checkKnown("force_not_null", name, files.getFirst(), fields));
        }
        if (fields.isEmpty()) {
            throw new ReckonException(
                    ReckonException.Kind.DATA, files.getFirst().file().path() + " has no columns.");
        }
        options.filenameColumn().ifPresent(name -> checkNoPartition(name, partitions));
        addFilename(fields, options);
        partitions.forEach(partition -> fields.putIfAbsent(Layout.keyOf(partition.name()), partition));
        if (format == Format.PARQUET) {
            // Otherwise a HUGEINT or an INTERVAL would be one only on the first night, when there is no file.
            options.fields("columns").stream()
                    .filter(declared -> !PublishedTypes.of(declared.type()).equals(declared.type()))
                    .forEach(declared -> retype(fields, declared));
        }
        options.fields("hive_types").forEach(declared -> retype(fields, declared));
        return DeclaredOrder.of(List.copyOf(fields.values()), Source.Field::name, options.fields("columns"));
    }

    /** Before its first run a table has no file, so its reader says which columns it will have. */
    static List<Source.Field> declared(SourceSpec spec, ReadOptions options) {
        SequencedMap<String, Source.Field> fields = new LinkedHashMap<>();
        options.fields("columns").forEach(field -> fields.put(Layout.keyOf(field.name()), field));
        if (fields.isEmpty()) {
            throw new ReckonException(
                    USAGE,
                    "No published run has a file that matches '" + String.join("', '", spec.globs())
                            + "'. To read it as an empty table until there is one, give its columns, as in"
                            + " columns = {shipment_id: 'BIGINT'}.");
        }
        addFilename(fields, options);
        return List.copyOf(fields.values());
    }

    private static void retype(Map<String, Source.Field> fields, Source.Field declared) {
        fields.computeIfPresent(
                Layout.keyOf(declared.name()),
                (_, field) -> new Source.Field(field.name(), declared.type(), field.bytes()));
    }

    private static void checkNoPartition(String name, List<Source.Field> partitions) {
        if (partitions.stream()
                .anyMatch(partition -> Layout.keyOf(partition.name()).equals(Layout.keyOf(name)))) {
            throw new ReckonException(
                    USAGE, "The folders have a key " + name + " already. Choose another with filename = 'name'.");
        }
    }

    private static void checkKnown(String option, String name, AgreedFile first, Map<String, Source.Field> fields) {
        if (!fields.containsKey(Layout.keyOf(name))) {
            throw new ReckonException(
                    USAGE,
                    "The option " + option + " names the column " + name + ", which no file has. "
                            + first.file().path() + " has " + first.layout().names() + ".");
        }
    }

    private static void addFilename(Map<String, Source.Field> fields, ReadOptions options) {
        options.filenameColumn().ifPresent(name -> {
            if (fields.putIfAbsent(Layout.keyOf(name), new Source.Field(name, Type.VARCHAR, 0)) != null) {
                throw new ReckonException(
                        USAGE, "The files have a column " + name + " already. Choose another with filename = 'name'.");
            }
        });
    }

    private static void count(Map<String, SharedFields> columns, List<AgreedFile> files, List<Survey> surveys) {
        double withCopies = surveys.stream()
                .flatMap(survey -> survey.files().stream())
                .mapToLong(InputSite.SurveyedFile::bytes)
                .sum();
        double share = files.stream().mapToLong(file -> file.file().bytes()).sum() / Math.max(1, withCopies);
        List<Layout.Field> seen = new ArrayList<>();
        surveys.forEach(survey -> survey.layouts().forEach(layout -> seen.addAll(layout.fields())));
        for (Layout.Field field : seen) {
            SharedFields column = columns.get(Layout.keyOf(field.name()));
            if (column != null && field.votes() > 0) {
                column.votes.merge(field.type(), field.votes(), Integer::sum);
                column.bytes += field.bytes() * share;
            }
        }
    }

    private static void borrow(LentTypes lent, Map<String, SharedFields> columns, boolean anyRows) {
        for (String key : lent.wanted()) {
            SharedFields own = columns.get(key);
            if (own == null ? !anyRows : own.lacksType()) {
                Optional<Type> stated = Optional.ofNullable(own)
                        .filter(column -> !column.votes.isEmpty())
                        .map(column -> column.type(Format.PARQUET, false));
                lent.of(key, stated)
                        .forEach(lender -> columns.computeIfAbsent(
                                        key, _ -> new SharedFields(lender.column(), lender.type()))
                                .votes
                                .put(lender.type(), 1));
            }
        }
    }

    /** Whether no file gives it a type, or one of its fields. */
    private boolean lacksType() {
        Type type = type(Format.PARQUET, false);
        return votes.isEmpty() || !StoredTypes.shown(type).equals(type);
    }

    private static void countVoters(Map<String, SharedFields> columns, List<AgreedFile> files) {
        Map<String, List<Layout.Field>> votes = CsvVoters.votesOf(files);
        columns.forEach((key, column) -> {
            column.votes.clear();
            votes.getOrDefault(key, List.of()).stream()
                    .filter(field -> field.votes() > 0)
                    .forEach(field -> column.votes.merge(field.type(), 1, Integer::sum));
        });
    }

    private Type type(Format format, boolean toText) {
        List<Type> types = List.copyOf(votes.keySet());
        if (types.size() <= 1) {
            return !types.isEmpty() ? types.getFirst() : format == Format.CSV ? Type.VARCHAR : firstType;
        }
        Optional<Type> common = format == Format.CSV
                ? guessed(types)
                : Widening.common(types, toText).map(type -> StoredTypes.besideNulls(type, types));
        return common.orElseGet(() ->
                Collections.max(votes.entrySet(), Map.Entry.comparingByValue()).getKey());
    }

    /**
     * One file with "n/a" among its numbers must not turn the column into text for all; it fails with its line
     * instead. Without a majority for the numbers, text is the only reading that loses nothing.
     */
    private Optional<Type> guessed(List<Type> types) {
        int all = votes.values().stream().mapToInt(Integer::intValue).sum();
        if (votes.getOrDefault(Type.VARCHAR, 0) * 2 >= all) {
            return Optional.of(Type.VARCHAR);
        }
        List<Type> others =
                types.stream().filter(type -> !type.equals(Type.VARCHAR)).toList();
        boolean numbers = others.size() > 1 && List.of(Type.BIGINT, Type.DOUBLE).containsAll(others);
        return numbers ? Optional.of(Type.DOUBLE) : Widening.common(others, false);
    }
}
