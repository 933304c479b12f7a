package reckon.input;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Pipeline;
import reckon.plan.ReckonException;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.Type;

/**
 * Refuses a pipeline that orders numbers or dates which were detected as text, where 9 is more than 10. Whatever else takes them
 * for numbers fails to bind, and a pipeline that casts them itself is right.
 */
final class TextOrders {
    private static final Set<String> BY_FIRST_ARGUMENT = Set.of("min", "max", "median", "quantile", "quantile_disc");
    private static final Set<String> PASSING_ON = Set.of("coalesce", "nullif", "trim", "ltrim", "rtrim", "replace");

    private final Map<String, Map<Column, String>> byStep = new HashMap<>();
    private final BiFunction<Integer, String, Optional<String>> reasons;
    /** The columns of the current step that hold such numbers, and what to say of them. */
    private Map<Column, String> held = Map.of();

    /** @param reasons by a source's index and a column's name, why it is text though it holds numbers */
    TextOrders(BiFunction<Integer, String, Optional<String>> reasons) {
        this.reasons = reasons;
    }

    void refuseIn(Pipeline pipeline) {
        for (Pipeline.Step step : pipeline.steps()) {
            held = new HashMap<>();
            byStep.put(step.name(), held);
            for (Rel rel : step.body().operators().toList().reversed()) {
                follow(rel);
                ordered(rel).flatMap(this::reasonsOf).findFirst().ifPresent(reason -> {
                    throw new ReckonException(
                            ReckonException.Kind.USAGE,
                            "The statement at line " + step.line()
                                    + " would order numbers or dates as text, where 9 is more than" + " 10. " + reason
                                    + " If text is meant, declare it as VARCHAR.");
                });
            }
        }
    }

    private void follow(Rel rel) {
        if (rel instanceof Rel.Scan scan) {
            scan.columns()
                    .forEach(column ->
                            reasons.apply(scan.source(), column.name()).ifPresent(reason -> held.put(column, reason)));
        } else if (rel instanceof Rel.Read read) {
            Map<Column, String> earlier = byStep.getOrDefault(read.step(), Map.of());
            for (int i = 0; i < read.columns().size(); i++) {
                String reason = earlier.get(read.origins().get(i));
                if (reason != null) {
                    held.put(read.columns().get(i), reason);
                }
            }
        } else if (rel instanceof Rel.Union union) {
            union.branches().forEach(branch -> follow(Assignment.pairs(union.columns(), branch.columns())));
        } else if (rel instanceof Rel.Project project) {
            follow(project.assignments());
        }
    }

    private void follow(List<Assignment> assignments) {
        assignments.forEach(
                each -> reasonsOf(each.value()).findFirst().ifPresent(reason -> held.put(each.column(), reason)));
    }

    private Stream<String> reasonsOf(Expr value) {
        if (value instanceof Expr.Ref ref) {
            return Stream.ofNullable(held.get(ref.column()));
        }
        List<Expr> passed =
                value instanceof Expr.Call call && !PASSING_ON.contains(call.function()) ? List.of() : value.operands();
        return value.type().equals(Type.VARCHAR) ? passed.stream().flatMap(this::reasonsOf) : Stream.empty();
    }

    private static Stream<Expr> ordered(Rel rel) {
        return switch (rel) {
            case Rel.Limit limit -> keys(limit.orderBy());
            case Rel.Dedup dedup -> keys(dedup.orderBy());
            case Rel.Window window ->
                Stream.concat(keys(window.orderBy()), window.calls().stream().flatMap(call -> ordered(call.call())));
            case Rel.Aggregate aggregate -> aggregate.calls().stream().flatMap(TextOrders::ordered);
            case Rel.Project project -> project.assignments().stream().flatMap(each -> compared(each.value()));
            case Rel.Filter filter -> compared(filter.predicate());
            case Rel.Join join -> compared(join.condition());
            default -> Stream.empty();
        };
    }

    private static Stream<Expr> ordered(AggregateCall call) {
        Stream<Expr> arguments = call.function().matches("arg_?m(in|ax).*|m(in|ax)_by")
                ? call.arguments().stream().skip(1)
                : call.arguments().stream().limit(BY_FIRST_ARGUMENT.contains(call.function()) ? 1 : 0);
        return Stream.concat(arguments, keys(call.orderBy()));
    }

    private static Stream<Expr> compared(Expr expr) {
        boolean orders = expr instanceof Expr.Compare compare
                ? compare.comparison().sql().matches("[<>]=?")
                : expr instanceof Expr.Call call && call.function().matches("least|greatest");
        return expr.operands().stream()
                .flatMap(operand -> Stream.concat(orders ? Stream.of(operand) : Stream.empty(), compared(operand)));
    }

    private static Stream<Expr> keys(List<SortKey> order) {
        return order.stream().map(key -> key.column().ref());
    }
}
