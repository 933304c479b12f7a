package reckon.input.catalog;

import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import reckon.input.catalog.TextOrders.Reason;
import reckon.input.text.Notation;
import reckon.plan.Expr;
import reckon.plan.Lists;

/**
 * Finds where one operator would miss a value of a text column, since it expects another {@link Notation}.
 *
 * @param formulas the operator's, with all their parts, and its join's keys as comparisons
 * @param reasonsOf the doubtful columns whose texts a value holds
 */
record Mismatches(List<Expr> formulas, Function<Expr, Stream<Reason>> reasonsOf) {
    /** As {@code express = 'yes'} over t and f, unless the operator also looks for the column's own spelling. */
    Stream<Reason> withConstants() {
        record Sought(Reason column, String text) {}
        List<Sought> all = tests().flatMap(test -> columnsIn(test)
                        .flatMap(column -> test.operands().stream()
                                .flatMap(ConstantColumns::textsIn)
                                .map(text -> new Sought(column, text))))
                .toList();
        return Lists.grouped(all, Sought::column).stream()
                .filter(sought -> misses(sought.getFirst().column(), Set.copyOf(Lists.map(sought, Sought::text))))
                .map(sought -> sought.getFirst().column());
    }

    private static boolean misses(Reason column, Set<String> sought) {
        // A status that is F all night is no flag if it is also compared with P.
        return sought.stream().noneMatch(text -> text.matches("(?i)[\\p{Alpha}&&[^tfyn]]"))
                && column.notations().stream()
                        .flatMap(notation -> sought.stream().flatMap(text -> notation.respelt(text).stream()))
                        .anyMatch(own -> !sought.contains(own));
    }

    /** As a join of 7.0 with 7. Any other text is expected to write numbers plainly, and the rest as the column does. */
    Stream<Reason> withOtherColumns() {
        return tests().flatMap(test -> {
            Stream<Notation> ofOthers = test.operands().stream()
                    .filter(side ->
                            !side.reads().isEmpty() && columnsOf(side).findAny().isEmpty())
                    .map(_ -> Notation.PLAIN_NUMBER);
            boolean hasTwoSides =
                    Lists.filter(test.operands(), side -> !side.reads().isEmpty())
                                    .size()
                            > 1;
            return hasTwoSides
                            && differ(Stream.concat(
                                    columnsIn(test).flatMap(column -> column.notations().stream()), ofOthers))
                    ? columnsIn(test)
                    : Stream.empty();
        });
    }

    /** The columns that are read in a format. */
    Stream<Reason> parsed() {
        return formulas.stream()
                .filter(formula ->
                        formula instanceof Expr.Call call && call.function().contains("strptime"))
                .flatMap(this::columnsIn);
    }

    /** TRY_CAST makes NULL of 12/31/26. */
    Stream<Reason> withCasts() {
        return formulas.stream()
                .filter(formula -> formula instanceof Expr.Cast cast
                        && cast.to().kind().name().matches("DATE|TIMESTAMP.*"))
                .flatMap(this::columnsIn)
                .filter(column ->
                        column.notations().stream().anyMatch(notation -> notation.kind() == Notation.Kind.DATE));
    }

    /** Whether there are two for one kind of value. */
    static boolean differ(Stream<Notation> notations) {
        return Lists.grouped(notations.distinct().toList(), Notation::kind).stream()
                .anyMatch(ofKind -> ofKind.size() > 1);
    }

    private Stream<Expr> tests() {
        return formulas.stream()
                .filter(formula -> formula instanceof Expr.In
                        || (formula instanceof Expr.Compare compare
                                && !compare.comparison().sql().matches("[<>]=?"))
                        || (formula instanceof Expr.Call call
                                && call.function().matches("((list|array)_)?(contains|has|position|indexof)")
                                && !call.arguments()
                                        .getFirst()
                                        .type()
                                        .children()
                                        .isEmpty()));
    }

    private Stream<Reason> columnsIn(Expr formula) {
        return formula.operands().stream().flatMap(this::columnsOf);
    }

    private Stream<Reason> columnsOf(Expr value) {
        return reasonsOf.apply(value).filter(reason -> !reason.notations().isEmpty());
    }
}
