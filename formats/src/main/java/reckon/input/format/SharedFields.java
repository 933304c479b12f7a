package reckon.input.format;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Type;
import reckon.sql.DeclaredOrder;
import reckon.sql.write.PublishedTypes;

/**
 * Settles a source's columns: every name that some file has, in a type that does not depend on the files' order. A
 * file that lacks a column or does not fit its type is refused only by a scan of that column (see {@link Pin}), so
 * that one depot's extra column does not stop a pipeline that never looks at it.
 */
public final class SharedFields {
    private SharedFields() {}

    public static List<Source.Field> of(
            List<AgreedFile> files, List<Survey> surveys, List<Source.Field> partitions, ReadOptions options) {
        return of(files, surveys, partitions, options, Optional.empty());
    }

    public static List<Source.Field> of(
            List<AgreedFile> files,
            List<Survey> surveys,
            List<Source.Field> partitions,
            ReadOptions options,
            Optional<LentTypes> lent) {
        SequencedMap<String, SeenColumn> columns = new LinkedHashMap<>();
        // The columns of a file without rows count only if there is nothing else.
        boolean anyRows = files.stream().anyMatch(AgreedFile::hasRows);
        for (AgreedFile file : AgreedFile.examples(files)) {
            if (file.hasRows() || !anyRows) {
                List<Layout.Field> own = file.layout().fields();
                Layout.checkDistinct(
                        own.stream().map(Layout.Field::name).toList(),
                        file.file().path());
                own.forEach(field -> columns.computeIfAbsent(
                        Layout.keyOf(field.name()), _ -> new SeenColumn(field.name(), field.type())));
            }
        }
        count(columns, files, surveys);
        lent.ifPresent(types -> borrow(types, columns, anyRows));
        SequencedMap<String, Source.Field> fields = new LinkedHashMap<>();
        FileFormat.of(options.spec().format())
                .columns(List.copyOf(columns.values()), files, options)
                .forEach(field -> fields.put(Layout.keyOf(field.name()), field));
        if (fields.isEmpty()) {
            throw new ReckonException(
                    ReckonException.Kind.DATA, files.getFirst().file().path() + " has no columns.");
        }
        options.filenameColumn().ifPresent(name -> checkNoPartition(name, partitions));
        addFilename(fields, options);
        partitions.forEach(partition -> fields.putIfAbsent(Layout.keyOf(partition.name()), partition));
        if (options.spec().published()) {
            // Otherwise a HUGEINT or an INTERVAL would be one only on the first night, when there is no file.
            options.fields("columns").stream()
                    .filter(declared -> !PublishedTypes.of(declared.type()).equals(declared.type()))
                    .forEach(declared -> retype(fields, declared));
        }
        options.fields("hive_types").forEach(declared -> retype(fields, declared));
        return DeclaredOrder.of(List.copyOf(fields.values()), Source.Field::name, options.fields("columns"));
    }

    /** Before its first run a table has no file, so its reader says which columns it will have. */
    public static List<Source.Field> declared(SourceSpec spec, ReadOptions options) {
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

    private static void addFilename(Map<String, Source.Field> fields, ReadOptions options) {
        options.filenameColumn().ifPresent(name -> {
            if (fields.putIfAbsent(Layout.keyOf(name), new Source.Field(name, Type.VARCHAR, 0)) != null) {
                throw new ReckonException(
                        USAGE, "The files have a column " + name + " already. Choose another with filename = 'name'.");
            }
        });
    }

    private static void count(Map<String, SeenColumn> columns, List<AgreedFile> files, List<Survey> surveys) {
        double withCopies = surveys.stream()
                .flatMap(survey -> survey.files().stream())
                .mapToLong(SurveyedFile::bytes)
                .sum();
        double share = files.stream().mapToLong(file -> file.file().bytes()).sum() / Math.max(1, withCopies);
        List<Layout.Field> seen = new ArrayList<>();
        surveys.forEach(survey -> survey.layouts().forEach(layout -> seen.addAll(layout.fields())));
        for (Layout.Field field : seen) {
            SeenColumn column = columns.get(Layout.keyOf(field.name()));
            if (column != null && field.votes() > 0) {
                column.add(field.type(), field.votes(), field.bytes() * share);
            }
        }
    }

    private static void borrow(LentTypes lent, Map<String, SeenColumn> columns, boolean anyRows) {
        for (String key : lent.wanted()) {
            SeenColumn own = columns.get(key);
            if (own == null ? !anyRows : own.lacksType()) {
                Optional<Type> stated = Optional.ofNullable(own)
                        .filter(column -> !column.votes().isEmpty())
                        .map(column -> column.storedType(false));
                lent.of(key, stated)
                        .forEach(lender -> columns.computeIfAbsent(
                                        key, _ -> new SeenColumn(lender.column(), lender.type()))
                                .borrow(lender.type()));
            }
        }
    }
}
