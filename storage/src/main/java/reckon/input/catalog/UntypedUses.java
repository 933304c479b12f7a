package reckon.input.catalog;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import reckon.input.site.Layout;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.plan.Type;
import reckon.plan.WindowCall;

/**
 * Follows a column that is an INTEGER only for want of a type. It holds nothing but NULL, so its type changes a value in
 * one way alone: a text beside it becomes an INTEGER too, as in {@code coalesce(code, '0040')}.
 */
final class UntypedUses {
    private final Set<Column> untyped = new HashSet<>();

    private final Set<String> bareNumbers;

    private UntypedUses(Set<String> bareNumbers) {
        this.bareNumbers = bareNumbers;
    }

    /** @param bareNumbers those that the SQL writes as numbers. In a plan, the text '0040' has already become 40. */
    static boolean mayConvertText(Pipeline pipeline, Set<String> bareNumbers, int source, String key) {
        UntypedUses uses = new UntypedUses(bareNumbers);
        for (Pipeline.Step step : pipeline.steps()) {
            for (Rel rel : step.body().operators().toList().reversed()) {
                if (rel instanceof Rel.Scan scan && scan.source() == source) {
                    uses.untyped.addAll(Lists.filter(
                            scan.columns(),
                            column -> Layout.keyOf(column.name()).equals(key)));
                }
                if (uses.convertsTextIn(rel)) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean convertsTextIn(Rel rel) {
        return switch (rel) {
            case Rel.Read read -> follow(read.assignments().stream());
            case Rel.Project project -> follow(project.assignments().stream());
            case Rel.Unnest unnest -> follow(unnest.lists().stream());
            case Rel.Union union ->
                follow(union.branches().stream()
                        .flatMap(branch -> Assignment.pairs(union.columns(), branch.columns()).stream()));
            case Rel.Aggregate aggregate -> follow(aggregate.calls().stream().map(UntypedUses::asAssignment));
            case Rel.Window window ->
                follow(window.calls().stream().map(WindowCall::call).map(UntypedUses::asAssignment));
            case Rel.Filter filter -> convertsText(filter.predicate());
            case Rel.Join join -> convertsText(join.condition());
            case Rel.Opaque whole -> {
                boolean reads = whole.tables().stream()
                        .flatMap(table -> table.columns().stream())
                        .anyMatch(untyped::contains);
                untyped.addAll(Lists.filter(whole.columns(), column -> reads && has(column.type(), Type.INTEGER)));
                yield reads && whole.sql().contains("'");
            }
            default -> false;
        };
    }

    private boolean follow(Stream<Assignment> assignments) {
        List<Assignment> all = assignments.toList();
        all.stream().filter(each -> isUntyped(each.value())).forEach(each -> untyped.add(each.column()));
        return all.stream().map(Assignment::value).anyMatch(this::convertsText);
    }

    private boolean convertsText(Expr value) {
        // The body of a lambda is not followed.
        boolean hasText = value.operands().stream().anyMatch(this::isConvertedText)
                || (value instanceof Expr.Template form
                        && form.parts().stream().anyMatch(part -> part.contains("lambda")));
        return (hasText && isUntyped(value)) || value.operands().stream().anyMatch(this::convertsText);
    }

    private boolean isUntyped(Expr value) {
        return value instanceof Expr.Ref ref
                ? untyped.contains(ref.column())
                : has(value.type(), Type.INTEGER) && value.operands().stream().anyMatch(this::isUntyped);
    }

    private boolean isConvertedText(Expr value) {
        return has(value.type(), Type.INTEGER)
                && switch (value) {
                    case Expr.Cast cast -> has(cast.input().type(), Type.VARCHAR);
                    case Expr.Literal(Type _, String text) ->
                        text != null && !bareNumbers.contains(text.replace("-", ""));
                    default -> false;
                };
    }

    private static boolean has(Type type, Type leaf) {
        return type.equals(leaf) || type.children().stream().anyMatch(child -> has(child, leaf));
    }

    private static Assignment asAssignment(AggregateCall call) {
        return new Assignment(
                call.result(),
                new Expr.Call(call.function(), call.arguments(), call.result().type(), false));
    }
}
