package reckon.input.table;

import static reckon.plan.ReckonException.Kind.DATA;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import reckon.input.Database;
import reckon.input.delivery.InputFiles;
import reckon.input.format.AgreedFile;
import reckon.input.format.Layout;
import reckon.input.format.ReadOptions;
import reckon.input.format.Survey;
import reckon.input.parquet.ParquetDialect;
import reckon.input.pin.Pins;
import reckon.input.pin.SharedDeletes;
import reckon.input.pin.TableExtras;
import reckon.input.pin.TableFile;
import reckon.input.site.InputSite.SurveyRequest;
import reckon.input.store.Glob;
import reckon.input.store.Origin;
import reckon.plan.Expr;
import reckon.plan.Json;
import reckon.plan.Lists;
import reckon.plan.Pinning;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.Source.PinnedFile;
import reckon.plan.SourceSpec;

/**
 * Pins one snapshot of a table as a source of Parquet files. Its metadata file and its files of deletes are pinned too,
 * without pieces to scan. So the run's record names the snapshot, and another snapshot is another input.
 */
public final class TableSource {

    private final SourceSpec spec;
    private final TableFolder folder;
    private final Database database;
    private final Tables.Snapshot snapshot;
    private final Consumer<String> onExcluded;

    /** @param onExcluded is told of each file of rows that the run leaves out */
    public TableSource(
            SourceSpec spec, Tables tables, InputFiles input, Database database, Consumer<String> onExcluded) {
        this.onExcluded = onExcluded;
        this.spec = spec;
        this.database = database;
        folder = new TableFolder(input);
        Map<String, String> options = new TreeMap<>(spec.options());
        options.replaceAll((_, sql) -> database.text(sql));
        snapshot = tables.open(spec.globs().getFirst(), options, folder);
        Layout.checkDistinct(Lists.map(snapshot.fields(), TableField::name), snapshot.metadataFile());
    }

    public Tables.Snapshot snapshot() {
        return snapshot;
    }

    /** Its columns, and no file. */
    public Source outline() {
        return new Source(spec, fields(Map.of()), List.of(), Pinning.NONE);
    }

    /** Only the files that may hold a passing row are opened. */
    public Source pin(Expr filter) {
        Predicate<String> excluded = Glob.excludedBy(folder.input().mounts());
        SortedMap<String, TableFile> listed = new TreeMap<>();
        for (TableFile file : snapshot.files(filter)) {
            if (excluded.test(file.path())) {
                onExcluded.accept(file.path());
            } else if (listed.put(file.path(), file) != null) {
                throw new ReckonException(DATA, file.path() + " is in its table twice, so its rows would be too.");
            }
        }
        SourceSpec data = new SourceSpec.TableFiles(List.copyOf(listed.keySet()));
        Survey survey = folder.input().shared().survey(new SurveyRequest(folder.root(), data));
        List<AgreedFile> found = AgreedFile.of(List.of(survey), List.of());
        AgreedFile.requireReadable(found, List.of(survey), List.of(), _ -> true, _ -> false);
        List<AgreedFile> files = new ArrayList<>(withoutRows(listed));
        for (AgreedFile needed : files) {
            if (excluded.test(needed.file().path())) {
                throw new ReckonException(
                        ReckonException.Kind.USAGE,
                        "--exclude leaves out %s, which says what rows the table %s has. Exclude only files of rows, or read another snapshot."
                                .formatted(needed.file().path(), snapshot.name()));
            }
        }
        Set<String> imported = new HashSet<>();
        IdentityHashMap<Layout, Layout> resolved = new IdentityHashMap<>();
        for (AgreedFile stored : found) {
            PinnedFile file = stored.file();
            TableFile expected = Objects.requireNonNull(listed.get(file.path()));
            require(file.path(), file.bytes(), expected.bytes(), "bytes");
            require(file.path(), file.rows(), expected.rows(), "rows");
            if (!FieldIds.areIn(stored.layout())) {
                imported.add(file.path());
            }
            Layout layout = resolved.computeIfAbsent(stored.layout(), own -> resolve(own, file.path()));
            files.add(new AgreedFile(file, stored.times(), stored.origin(), layout));
        }
        files.sort(Comparator.comparing(file -> file.file().path()));
        SortedMap<Integer, String> allExtras = new TreeMap<>();
        SharedDeletes shared = new SharedDeletes();
        for (int index = 0; index < files.size(); index++) {
            TableFile file = listed.get(files.get(index).file().path());
            TableExtras extras = file == null
                    ? TableExtras.NONE
                    : extrasOf(file, files.get(index).layout(), imported.contains(file.path()), shared);
            if (!extras.equals(TableExtras.NONE)) {
                allExtras.put(index, Json.TEXT.writeValueAsString(extras));
            }
        }
        Pinning pinning = new Pinning.Snapshot(
                Pins.indexOf(files, new ReadOptions(data, database), false),
                snapshot.name(),
                snapshot.metadataFile(),
                allExtras,
                shared.packed());
        return new Source(spec, fields(bytesByColumn(survey)), Lists.map(files, AgreedFile::file), pinning);
    }

    private Layout resolve(Layout stored, String path) {
        return FieldIds.resolve(stored, snapshot.fields(), path);
    }

    /** A table never writes two files under one name, so name and size tell a version in a folder. */
    private List<AgreedFile> withoutRows(SortedMap<String, TableFile> listed) {
        SortedMap<String, Long> deletes = new TreeMap<>();
        listed.values().forEach(file -> file.deletes().forEach(own -> deletes.put(own.path(), own.bytes())));
        listed.values().stream()
                .map(TableFile::partitionDeletes)
                .distinct()
                .flatMap(List::stream)
                .distinct()
                .forEach(shared -> deletes.put(shared.path(), shared.bytes()));
        Layout none = new Layout(List.of(), new ParquetDialect(new TreeMap<>()));
        return Lists.map(folder.find(Lists.join(List.of(snapshot.metadataFile()), deletes.keySet())), file -> {
            require(file.path(), file.bytes(), deletes.getOrDefault(file.path(), file.bytes()), "bytes");
            PinnedFile pinned = new PinnedFile(file.path(), file.bytes(), file.version(), 0, 0, List.of());
            return new AgreedFile(pinned, List.of(file.modifiedMillis()), Origin.NONE, none);
        });
    }

    private static void require(String path, long found, long expected, String unit) {
        if (found != expected) {
            throw new ReckonException(
                    DATA, "%s has %d %s, but its table says %d.".formatted(path, found, unit, expected));
        }
    }

    /** @param isImported whether it lacks field ids, so that its partition's values win over those that it stores */
    private TableExtras extrasOf(TableFile file, Layout layout, boolean isImported, SharedDeletes shared) {
        SortedMap<String, String> constants = new TreeMap<>();
        file.fallbacks().forEach((name, sql) -> {
            if (layout.positionOf(name) < 0) {
                constants.put(Layout.keyOf(name), sql);
            }
        });
        for (TableField field : snapshot.fields()) {
            if (isImported && file.partitionFields().contains(field.id())) {
                constants.put(
                        Layout.keyOf(field.name()),
                        file.fallbacks()
                                .getOrDefault(
                                        field.name(),
                                        "CAST(NULL AS " + field.type().sql() + ")"));
            }
        }
        return new TableExtras(constants, file.deletes(), shared.useBy(file));
    }

    private Map<String, Long> bytesByColumn(Survey survey) {
        Map<Integer, String> examples = new TreeMap<>();
        survey.files().forEach(file -> examples.putIfAbsent(file.layout(), file.path()));
        Map<String, Long> bytes = new HashMap<>();
        examples.forEach((layout, path) -> resolve(survey.layouts().get(layout), path)
                .fields()
                .forEach(field -> bytes.merge(field.name(), field.bytes(), Long::sum)));
        return bytes;
    }

    private List<Source.Field> fields(Map<String, Long> bytes) {
        return Lists.map(
                snapshot.fields(),
                field -> new Source.Field(field.name(), field.type(), bytes.getOrDefault(field.name(), 0L)));
    }
}
