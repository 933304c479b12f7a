package reckon.input.published;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import reckon.input.Database;
import reckon.input.folders.HivePartitions;
import reckon.input.format.AgreedFile;
import reckon.input.format.Layout;
import reckon.input.format.ReadOptions;
import reckon.input.format.SharedFields;
import reckon.input.format.Survey;
import reckon.input.pin.Pins;
import reckon.input.pin.PublishedFile;
import reckon.input.site.InputSite;
import reckon.input.site.InputSite.SurveyRequest;
import reckon.input.store.Store;
import reckon.input.types.StoredTypes;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pinning;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Span;
import reckon.plan.Type;

/**
 * Pins the sources that read earlier runs. Their manifests say all that planning needs, and scans check the files. Only
 * those of release 0.9.0 and earlier are surveyed.
 *
 * @param database may read the scratch folder
 */
public record PublishedSources(String warehouse, InputSite site, Database database) {
    /** @param examples as in {@link AgreedFile#examples} */
    public record Pinned(Source source, List<AgreedFile> examples) {}

    /** Its columns, which the newest table with each list of columns tells. */
    public Source outline(SourceSpec spec, EarlierRuns runs) {
        List<PublishedFile> files = runs.examplesOf(spec);
        ReadOptions options = new ReadOptions(spec, database);
        return files.isEmpty()
                ? new Source(
                        spec,
                        SharedFields.declared(spec, options),
                        List.of(),
                        Pins.ofRuns(Pins.indexOf(List.of(), options, false), List.of()))
                : pin(spec, files, withIntegers(files, options.publishedTypes(), spec, runs))
                        .source();
    }

    /** With the outline's columns, and the files of the runs that may have a passing row. */
    public Pinned narrowed(Source outline, EarlierRuns runs, Expr filter) {
        SourceSpec spec = outline.spec();
        List<PublishedFile> files = runs.filesOf(spec, new SpanFilter(filter));
        Pinned found = files.isEmpty()
                ? new Pinned(new Source(spec, List.of(), List.of(), outline.pinning()), List.of())
                : pin(spec, files);
        Source some = found.source();
        List<Source.Field> fields = Lists.map(
                outline.fields(),
                field -> new Source.Field(field.name(), field.type(), some.storedBytes(field.name()), field.boundAs()));
        return new Pinned(new Source(spec, fields, some.files(), some.pinning()), found.examples());
    }

    /** Of the columns that are declared as another type, the keys of those in which some night has an INTEGER that is not NULL. */
    private static Set<String> withIntegers(
            List<PublishedFile> examples, Map<String, Type> declared, SourceSpec spec, EarlierRuns runs) {
        Map<String, List<String>> bySchema = new HashMap<>();
        Function<String, List<String>> doubtful = schema -> bySchema.computeIfAbsent(
                schema,
                _ -> SpanFilter.typesIn(schema).entrySet().stream()
                        .filter(column -> column.getValue().equals(Type.INTEGER)
                                && !declared.getOrDefault(column.getKey(), Type.INTEGER)
                                        .equals(Type.INTEGER))
                        .map(Map.Entry::getKey)
                        .toList());
        Set<String> found = new HashSet<>();
        BiPredicate<String, List<Span>> leavesDoubt = (schema, spans) -> {
            found.addAll(Lists.filter(
                    doubtful.apply(schema), key -> Span.of(key, spans).isPresent()));
            return !found.containsAll(doubtful.apply(schema));
        };
        Predicate<List<PublishedFile>> leaveDoubt = files -> files.stream()
                .flatMap(file -> Stream.ofNullable(file.written().outline()))
                .map(outline -> leavesDoubt.test(outline.schema(), outline.spans()))
                .toList()
                .contains(true);
        if (leaveDoubt.test(examples)) {
            // A table has bounds only if all of its files do, so those without any are opened.
            var _ = leaveDoubt.test(runs.filesOf(spec, table -> leavesDoubt.test(table.schema(), table.spans())));
        }
        return found;
    }

    /** @param some at least one, in the order in which they give the columns */
    Pinned pin(SourceSpec spec, List<PublishedFile> some) {
        return pin(spec, some, Set.of());
    }

    /** @param integers the keys of the columns that are INTEGER for more than a bare NULL, whatever the reader declares */
    private Pinned pin(SourceSpec spec, List<PublishedFile> some, Set<String> integers) {
        site.makeRoom(some.size());
        ReadOptions options = new ReadOptions(spec, database);
        List<PublishedFile> named = some.stream()
                .distinct()
                .sorted(Comparator.comparing(PublishedFile::path))
                .toList();
        Map<String, Type> declared = options.publishedTypes();
        declared.keySet().removeAll(integers);
        List<Survey> surveys = Lists.map(surveysOf(spec, named, options), survey -> yieldingTo(declared, survey));
        List<AgreedFile> found = AgreedFile.of(surveys, List.of());
        AgreedFile.requireReadable(found, surveys, List.of(), _ -> true, _ -> false);
        List<AgreedFile> files = PublishedFile.among(found, named);
        List<AgreedFile> keyed = HivePartitions.deciding(files);
        List<Source.Field> partitions = HivePartitions.fieldsOf(keyed, options);
        Pinning pinning = Pins.ofRuns(Pins.indexOf(files, options, !partitions.isEmpty()), named);
        return new Pinned(
                new Source(
                        spec,
                        SharedFields.of(
                                PublishedFile.among(
                                        found, some.stream().distinct().toList()),
                                surveys,
                                partitions,
                                options),
                        Lists.map(files, AgreedFile::file),
                        pinning),
                Lists.filter(AgreedFile.examples(files), AgreedFile::hasRows));
    }

    private static Survey yieldingTo(Map<String, Type> declared, Survey survey) {
        UnaryOperator<Layout.Field> yielding = field -> field.as(
                field.name(),
                StoredTypes.yieldingTo(declared.getOrDefault(Layout.keyOf(field.name()), field.type()), field.type()),
                field.ids());
        return new Survey(
                survey.files(),
                Lists.map(survey.layouts(), layout -> layout.withFields(yielding)),
                survey.unreadable());
    }

    private List<Survey> surveysOf(SourceSpec spec, List<PublishedFile> files, ReadOptions options) {
        List<Survey> surveys = new ArrayList<>();
        for (List<PublishedFile> alike :
                Lists.grouped(files, file -> file.written().outline() == null)) {
            surveys.add(
                    alike.getFirst().written().outline() == null
                            ? site.survey(new SurveyRequest(warehouse, spec, alike))
                            : OutlinedFiles.survey(Store.at(warehouse, true), alike, options, database));
        }
        return surveys;
    }
}
