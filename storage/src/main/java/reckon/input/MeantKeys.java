package reckon.input;

import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reckon.plan.Expr;
import reckon.plan.Pipeline;

/**
 * Under {@code day=04} a file may store the whole date as {@code day}. That will not do where the folder's value is meant: if
 * the pipeline compares the column with a day of the month, or if other files have it from their folders alone.
 */
final class MeantKeys {
    private static final Predicate<String> PART_OF_DATE =
            Pattern.compile("0?[1-9]|[12]\\d|3[01]").asMatchPredicate();

    private MeantKeys() {}

    /** @param examples one file with rows of each of a source's layouts */
    static SortedSet<String> of(Pipeline pipeline, List<AgreedFile> examples) {
        SortedSet<String> keys = new TreeSet<>();
        for (String key : KeyedColumn.partsOfDates()) {
            List<AgreedFile> keyed = examples.stream()
                    .filter(file -> HivePartitions.keysOf(file.file().path()).keySet().stream()
                            .anyMatch(key::equalsIgnoreCase))
                    .toList();
            long storing = keyed.stream()
                    .filter(file -> file.layout().positionOf(key) >= 0)
                    .count();
            if (storing > 0 && (storing < keyed.size() || comparesAsPart(pipeline, key))) {
                keys.add(key);
            }
        }
        return keys;
    }

    private static boolean comparesAsPart(Pipeline pipeline, String key) {
        return pipeline.steps().stream()
                .flatMap(step -> step.body().operators())
                .flatMap(TextOrders::formulas)
                .filter(test -> test instanceof Expr.Compare || test instanceof Expr.In)
                .anyMatch(test -> sidesOf(test)
                                .anyMatch(side -> side instanceof Expr.Ref ref
                                        && ref.column().name().equalsIgnoreCase(key))
                        && sidesOf(test)
                                .anyMatch(side -> side instanceof Expr.Literal literal
                                        && literal.text() != null
                                        && PART_OF_DATE.test(literal.text())));
    }

    private static Stream<Expr> sidesOf(Expr test) {
        return test.operands().stream().flatMap(side -> side instanceof Expr.Cast ? sidesOf(side) : Stream.of(side));
    }
}
