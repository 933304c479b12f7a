package reckon.input;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.plan.Type;

/**
 * Under {@code day=04} a file may store the whole date as {@code day}. That will not do where the folder's value is meant: if
 * the pipeline compares the column with a day of the month, or if other files have it from their folders alone.
 */
final class MeantKeys {
    private static final Predicate<String> PART_OF_DATE =
            Pattern.compile("0?[1-9]|[12]\\d|3[01]").asMatchPredicate();

    private MeantKeys() {}

    /** @param examples one file with rows of each of a source's layouts */
    static SortedSet<String> of(Pipeline pipeline, int source, List<AgreedFile> examples) {
        SortedSet<String> keys = new TreeSet<>();
        for (String key : KeyedColumn.partsOfDates()) {
            List<AgreedFile> keyed = examples.stream()
                    .filter(file -> HivePartitions.keysOf(file.file().path()).keySet().stream()
                            .anyMatch(key::equalsIgnoreCase))
                    .toList();
            long storing = keyed.stream()
                    .filter(file -> file.layout().positionOf(key) >= 0)
                    .count();
            if (storing > 0 && (storing < keyed.size() || comparesAsPart(pipeline, source, key))) {
                keys.add(key);
            }
        }
        return keys;
    }

    private static boolean comparesAsPart(Pipeline pipeline, int source, String key) {
        Map<String, Set<Column>> byStep = new HashMap<>();
        for (Pipeline.Step step : pipeline.steps()) {
            Set<Column> held = new HashSet<>();
            byStep.put(step.name(), held);
            for (Rel rel : step.body().operators().toList().reversed()) {
                if (rel instanceof Rel.Scan scan && scan.source() == source) {
                    held.addAll(
                            Lists.filter(scan.columns(), column -> column.name().equalsIgnoreCase(key)));
                } else if (rel instanceof Rel.Read read) {
                    follow(
                            Assignment.pairs(read.columns(), read.origins()),
                            byStep.getOrDefault(read.step(), Set.of()),
                            held);
                } else if (rel instanceof Rel.Union union) {
                    union.branches()
                            .forEach(branch -> follow(Assignment.pairs(union.columns(), branch.columns()), held, held));
                } else if (rel instanceof Rel.Project project) {
                    follow(project.assignments(), held, held);
                }
                if (TextOrders.formulas(rel)
                        .filter(test -> test instanceof Expr.Compare || test instanceof Expr.In)
                        .anyMatch(test -> test.operands().stream().anyMatch(side -> isOneOf(side, held))
                                && test.operands().stream().anyMatch(MeantKeys::isPartOfDate))) {
                    return true;
                }
            }
        }
        return false;
    }

    private static void follow(List<Assignment> assignments, Set<Column> from, Set<Column> into) {
        assignments.stream()
                .filter(each -> isOneOf(each.value(), from))
                .toList()
                .forEach(each -> into.add(each.column()));
    }

    private static boolean isOneOf(Expr value, Set<Column> columns) {
        return uncast(value) instanceof Expr.Ref ref && columns.contains(ref.column());
    }

    private static boolean isPartOfDate(Expr value) {
        return uncast(value) instanceof Expr.Literal(Type _, String text) && text != null && PART_OF_DATE.test(text);
    }

    private static Expr uncast(Expr value) {
        return value instanceof Expr.Cast cast ? uncast(cast.input()) : value;
    }
}
