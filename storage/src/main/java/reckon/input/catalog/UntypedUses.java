package reckon.input.catalog;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reckon.input.catalog.UntypedColumns.Name;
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
import reckon.sql.script.Wording;

/**
 * Follows the columns that are INTEGER only for want of a type. They hold nothing but NULL, so that type changes a value in
 * one way alone: a text beside them becomes an INTEGER too, as in {@code coalesce(code, '0040')}.
 */
final class UntypedUses {
    /**
     * Columns that meet in formulas, and so need one type.
     *
     * @param constants those beside them that may have been texts. In a plan, '0040' has already become 40.
     */
    record Group(Set<Name> columns, Set<String> constants) {}

    private static final Pattern NUMBER = Pattern.compile("\\b\\d+\\b");

    private final Map<Column, Name> origins = new HashMap<>();
    private final List<Group> groups = new ArrayList<>();

    private UntypedUses() {}

    /** Those with a constant. */
    static List<Group> in(Pipeline pipeline, Predicate<Name> isUntyped) {
        UntypedUses uses = new UntypedUses();
        for (Pipeline.Step step : pipeline.steps()) {
            for (Rel rel : step.body().operators().toList().reversed()) {
                if (rel instanceof Rel.Scan scan) {
                    for (Column column : scan.columns()) {
                        Name name =
                                new Name(pipeline.sources().get(scan.source()).spec(), Layout.keyOf(column.name()));
                        if (isUntyped.test(name)) {
                            uses.origins.put(column, name);
                        }
                    }
                }
                uses.follow(rel);
            }
        }
        return Lists.filter(uses.groups, group -> !group.constants.isEmpty());
    }

    private void follow(Rel rel) {
        switch (rel) {
            case Rel.Read read -> read.assignments().forEach(this::follow);
            case Rel.Project project -> project.assignments().forEach(this::follow);
            case Rel.Unnest unnest -> unnest.lists().forEach(this::follow);
            case Rel.Union union ->
                union.branches()
                        .forEach(branch -> Assignment.pairs(union.columns(), branch.columns())
                                .forEach(this::follow));
            case Rel.Aggregate aggregate -> aggregate.calls().forEach(this::follow);
            case Rel.Window window ->
                window.calls().stream().map(WindowCall::call).forEach(this::follow);
            case Rel.Filter filter -> originsOf(filter.predicate());
            case Rel.Join join -> originsOf(join.condition());
            case Rel.Opaque whole -> {
                // Its formulas are not followed, so each column that it names may meet each of its texts.
                List<Column> read = whole.tables().stream()
                        .flatMap(table -> table.columns().stream())
                        .filter(origins::containsKey)
                        .toList();
                for (Column input : read) {
                    String key = Layout.keyOf(input.name());
                    List<Name> names = originsOf(input.ref());
                    if (Wording.words(whole.sql()).contains(key)) {
                        note(names, Wording.numbersInTexts(whole.sql()));
                    }
                    Lists.filter(
                                    whole.columns(),
                                    column -> Layout.keyOf(column.name()).equals(key))
                            .forEach(column -> follow(new Assignment(column, input.ref())));
                }
            }
            default -> {}
        }
    }

    private void follow(AggregateCall call) {
        follow(new Assignment(
                call.result(),
                new Expr.Call(call.function(), call.arguments(), call.result().type(), false)));
    }

    private void follow(Assignment assignment) {
        for (Name name : originsOf(assignment.value())) {
            Name other = origins.put(assignment.column(), name);
            if (other != null) {
                note(List.of(name, other), Set.of());
            }
        }
    }

    /** The columns that give the value its type. It notes what they meet. */
    private List<Name> originsOf(Expr value) {
        if (value instanceof Expr.Ref ref) {
            return Stream.ofNullable(origins.get(ref.column())).toList();
        }
        List<Name> found = value.operands().stream()
                .flatMap(each -> originsOf(each).stream())
                .distinct()
                .toList();
        if (found.isEmpty() || !hasInteger(value.type())) {
            return List.of();
        }
        Set<String> constants = new LinkedHashSet<>();
        value.operands().stream().flatMap(UntypedUses::constantIn).forEach(constants::add);
        if (value instanceof Expr.Template form) {
            // The body of a lambda is SQL.
            form.parts()
                    .forEach(part -> NUMBER.matcher(part).results().forEach(number -> constants.add(number.group())));
        }
        note(found, constants);
        return found;
    }

    private void note(List<Name> columns, Set<String> constants) {
        Group merged = new Group(new LinkedHashSet<>(columns), new LinkedHashSet<>(constants));
        for (Group group : Lists.filter(groups, each -> columns.stream().anyMatch(each.columns::contains))) {
            merged.columns.addAll(group.columns);
            merged.constants.addAll(group.constants);
            groups.remove(group);
        }
        groups.add(merged);
    }

    private static Stream<String> constantIn(Expr value) {
        return switch (value) {
            case Expr.Literal(Type type, String text) when hasInteger(type) -> Stream.ofNullable(text);
            case Expr.Cast(Expr.Literal(Type _, String text), Type to, boolean _)
            when hasInteger(to) -> Stream.ofNullable(text);
            default -> Stream.empty();
        };
    }

    private static boolean hasInteger(Type type) {
        return type.equals(Type.INTEGER) || type.children().stream().anyMatch(UntypedUses::hasInteger);
    }
}
