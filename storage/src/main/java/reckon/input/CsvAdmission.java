package reckon.input;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import reckon.input.csv.CsvSource;
import reckon.plan.Source;
import reckon.plan.Type;
import reckon.sql.Sql;

/**
 * The CSV files of one source, once its columns are settled.
 *
 * @param surveyed as the sites described them
 */
record CsvAdmission(List<AgreedFile> surveyed, List<Source.Field> fields) {
    void check(ReadOptions options) {
        Set<Layout> withRecords = Collections.newSetFromMap(new IdentityHashMap<>());
        Set<Layout> without = Collections.newSetFromMap(new IdentityHashMap<>());
        List<CsvSource.Example> examples = new ArrayList<>();
        for (AgreedFile file : surveyed) {
            boolean hasRecords = file.file().rows() > 0;
            if ((hasRecords ? withRecords : without).add(file.layout())) {
                examples.add(new CsvSource.Example(file.file().path(), file.layout(), hasRecords));
            }
        }
        CsvSource.check(examples, options);
    }

    /** As a scan of their rows needs them. */
    List<AgreedFile> files() {
        return withLayouts(layout -> CsvSource.settle(layout, fields));
    }

    /** As a scan of their rejects needs them. */
    List<AgreedFile> rejects() {
        return withLayouts(layout -> CsvSource.listingRejects(CsvSource.settle(layout, fields)));
    }

    private List<AgreedFile> withLayouts(UnaryOperator<Layout> change) {
        IdentityHashMap<Layout, Layout> changed = new IdentityHashMap<>();
        Map<Layout, Layout> shared = new HashMap<>();
        return surveyed.stream()
                .map(file -> new AgreedFile(
                        file.file(),
                        file.modifiedMillis(),
                        changed.computeIfAbsent(
                                file.layout(), layout -> shared.computeIfAbsent(change.apply(layout), same -> same))))
                .toList();
    }

    String columns() {
        return "The columns of " + surveyed.getFirst().file().path() + (surveyed.size() > 1 ? " and the others" : "")
                + " are " + Sql.commas(fields, field -> Sql.identifier(field.name())) + ".";
    }

    /** For the columns that were detected as text: by name, the value that made them so. */
    Map<String, String> reasonsForText() {
        Map<String, String> reasons = new LinkedHashMap<>();
        fields.stream()
                .filter(field -> field.type().equals(Type.VARCHAR))
                .forEach(field -> surveyed.stream()
                        .flatMap(file ->
                                Stream.ofNullable(file.layout().options().get(Layout.keyOf(field.name()))))
                        .reduce((first, later) -> first.isEmpty() ? later : first)
                        .ifPresent(reason -> reasons.put(
                                field.name(),
                                reason.isEmpty()
                                        ? surveyed.getFirst().file().path() + " has no value in it"
                                        : reason)));
        return reasons;
    }
}
