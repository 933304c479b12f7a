package reckon.input.catalog;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import reckon.input.csv.CsvSource;
import reckon.input.pin.Pins;
import reckon.input.site.Layout;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Spellings;

/** The columns whose detected type may not be what their files mean. Callers hold the {@link Catalog}'s lock. */
final class DoubtfulColumns {
    private final Map<SourceSpec, CsvAdmission> csv;
    private final Function<SourceSpec, Source> pin;
    private final BiConsumer<SourceSpec, Source> pinAnew;
    private final Map<SourceSpec, Map<String, TextOrders.Reason>> numbersAsText = new HashMap<>();

    /** @param csv the catalog's own, which grows as it pins sources */
    DoubtfulColumns(
            Map<SourceSpec, CsvAdmission> csv,
            Function<SourceSpec, Source> pin,
            BiConsumer<SourceSpec, Source> pinAnew) {
        this.csv = csv;
        this.pin = pin;
        this.pinAnew = pinAnew;
    }

    /**
     * Begins what is known of a source.
     *
     * @param sentences by folder key, why its numbers are read as text
     */
    void noteKeys(SourceSpec spec, Map<String, String> sentences) {
        Map<String, TextOrders.Reason> misleading = new HashMap<>();
        sentences.forEach(
                (key, sentence) -> misleading.put(key, new TextOrders.Reason(sentence, TextOrders.Doubt.NUMBERS)));
        numbersAsText.put(spec, misleading);
    }

    /** After {@link #noteKeys}. */
    void noteColumns(SourceSpec spec, CsvAdmission admission) {
        Map<String, TextOrders.Reason> misleading = Objects.requireNonNull(numbersAsText.get(spec));
        admission.reasonsForText().forEach((column, reason) -> {
            TextOrders.Doubt doubt = switch (reason.content()) {
                case OTHER_SPELLING -> TextOrders.Doubt.OTHER_SPELLING;
                case VALUES -> TextOrders.Doubt.NUMBERS;
                case NOTHING, CODES, WORDS -> TextOrders.Doubt.NOTATION;
            };
            if (doubt != TextOrders.Doubt.NOTATION || !reason.notations().isEmpty()) {
                misleading.put(
                        column,
                        new TextOrders.Reason(reason.sentence(column) + CsvHints.ADVICE, doubt, reason.notations()));
            }
        });
        admission
                .possibleCodes()
                .forEach((column, sentence) ->
                        misleading.put(column, new TextOrders.Reason(sentence, TextOrders.Doubt.CODES)));
    }

    /** See {@link Catalog#check}. */
    void refuseIn(Pipeline pipeline) {
        if (numbersAsText.values().stream().anyMatch(columns -> !columns.isEmpty())) {
            new TextOrders((source, column) -> Optional.ofNullable(numbersAsText
                            .getOrDefault(pipeline.sources().get(source).spec(), Map.of())
                            .get(column)))
                    .refuseIn(pipeline);
        }
    }

    /** Adds the fields of {@link Spellings}. How a statement that runs whole uses a column is not known, so any may hold codes. */
    Pipeline withSpellings(Pipeline pipeline, List<Source> read) {
        Map<SourceSpec, Set<String>> onlyGrouped = watch(pipeline);
        boolean anyRunsWhole = pipeline.steps().stream()
                .flatMap(step -> step.body().operators())
                .anyMatch(rel ->
                        rel instanceof Rel.Opaque whole && !whole.tables().isEmpty());
        List<Source> sources = new ArrayList<>(pipeline.sources());
        for (int index = 0; index < sources.size(); index++) {
            SourceSpec spec = sources.get(index).spec();
            CsvAdmission files = csv.get(spec);
            if (files == null || (!anyRunsWhole && !onlyGrouped.containsKey(spec))) {
                continue;
            }
            Set<String> numbers = new HashSet<>();
            files.files().forEach(file -> numbers.addAll(CsvSource.detectedNumbers(file.layout())));
            Set<String> whole = new HashSet<>();
            List<Source.Field> fields = new ArrayList<>(sources.get(index).fields());
            for (Source.Field field : read.get(index).fields()) {
                String key = Layout.keyOf(field.name());
                if (numbers.contains(key) && TextOrders.reachesWholeStatement(pipeline, index, field.name())) {
                    whole.add(key);
                    fields.add(Spellings.fieldFor(field));
                } else if (numbers.contains(key)
                        && onlyGrouped.getOrDefault(spec, Set.of()).contains(key)) {
                    fields.add(Spellings.fieldFor(field));
                }
            }
            Source marked = Pins.with(pin.apply(spec), layout -> CsvSource.forWholeStatement(layout, whole));
            sources.set(index, new Source(spec, fields, marked.files(), marked.dialect()));
            pinAnew.accept(spec, sources.get(index));
        }
        return pipeline.withSources(sources);
    }

    /** Pins anew the sources whose values are to be held against the sample's. Returns for each the keys of those columns that meet no others. */
    private Map<SourceSpec, Set<String>> watch(Pipeline pipeline) {
        if (csv.values().stream().allMatch(source -> source.openColumns().isEmpty())) {
            return Map.of();
        }
        Map<SourceSpec, Map<String, List<String>>> watched = new HashMap<>();
        record Open(SourceSpec spec, String key, List<String> fractions) {}
        IdentityHashMap<TextOrders.Reason, Open> open = new IdentityHashMap<>();
        TextOrders uses = new TextOrders((source, column) -> {
            SourceSpec spec = pipeline.sources().get(source).spec();
            return Optional.ofNullable(csv.get(spec))
                    .map(files -> files.openColumns().get(column))
                    .map(fractions -> {
                        var reason = new TextOrders.Reason(
                                column, fractions.isEmpty() ? TextOrders.Doubt.NUMBERS : TextOrders.Doubt.CODES);
                        open.put(reason, new Open(spec, Layout.keyOf(column), fractions));
                        return reason;
                    });
        });
        uses.walk(pipeline, (reason, _) -> {
            Open column = Objects.requireNonNull(open.get(reason));
            watched.computeIfAbsent(column.spec(), _ -> new HashMap<>()).put(column.key(), column.fractions());
        });
        Map<SourceSpec, Set<String>> bySource = new HashMap<>();
        watched.forEach((spec, columns) -> {
            Set<String> onlyGrouped = new HashSet<>(columns.keySet());
            open.forEach((reason, column) -> {
                if (column.spec().equals(spec) && uses.meetsOtherValues(reason)) {
                    onlyGrouped.remove(column.key());
                }
            });
            pinAnew.accept(
                    spec, Pins.with(pin.apply(spec), layout -> CsvSource.watching(layout, columns, onlyGrouped)));
            bySource.put(spec, onlyGrouped);
        });
        return bySource;
    }
}
