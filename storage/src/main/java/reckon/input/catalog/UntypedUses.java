package reckon.input.catalog;

import java.math.BigDecimal;
import java.math.BigInteger;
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
 * Follows the columns that have a type only for want of one. They hold nothing but NULL, so that type changes a value only by
 * converting what stands beside them: an INTEGER makes 40 of {@code '0040'}, and a VARCHAR makes texts of a union's numbers.
 */
final class UntypedUses {
    /**
     * Columns that meet in formulas, and so need one type.
     *
     * @param constants those beside them that have that type. In a plan for INTEGER, '0040' has already become 40.
     */
    record Group(Set<Name> columns, Set<String> constants) {}

    private static final Pattern NUMBER = Pattern.compile("\\b\\d+\\b");

    private final Type type;
    private final Map<Column, Name> origins = new HashMap<>();
    private final List<Group> groups = new ArrayList<>();
    private boolean convertsABranch;
    private boolean hasDefault;

    /** @param type that the columns, or their fields, have in this pipeline */
    UntypedUses(Pipeline pipeline, Type type, Predicate<Name> isUntyped) {
        this.type = type;
        for (Pipeline.Step step : pipeline.steps()) {
            for (Rel rel : step.body().operators().toList().reversed()) {
                if (rel instanceof Rel.Scan scan) {
                    for (Column column : scan.columns()) {
                        Name name =
                                new Name(pipeline.sources().get(scan.source()).spec(), Layout.keyOf(column.name()));
                        if (isUntyped.test(name)) {
                            origins.put(column, name);
                        }
                    }
                }
                follow(rel);
            }
        }
    }

    List<Group> withConstants() {
        return Lists.filter(groups, group -> !group.constants.isEmpty());
    }

    /** Whether a constant of their type stands in for one of them, under its own name. A test of it, which is BOOLEAN too, has another. */
    boolean hasDefault() {
        return hasDefault;
    }

    /** Whether a union may cast another branch's values to their type. */
    boolean convertsABranch() {
        return convertsABranch;
    }

    /** What is left of a text that is cast to INTEGER, if it can be. */
    static String asInteger(String text) {
        String bare = text.strip().replace("_", "");
        if (bare.matches("0[xX]\\p{XDigit}{1,8}|0[bB][01]{1,32}")) {
            return new BigInteger(bare.substring(2), bare.matches("0[xX].*") ? 16 : 2).toString();
        }
        return bare.matches("[-+]?\\d{1,38}(\\.\\d*)?([eE][-+]?\\d\\d?)?")
                        && new BigDecimal(bare).stripTrailingZeros().scale() <= 0
                ? new BigDecimal(bare).toBigInteger().toString()
                : text;
    }

    private void follow(Rel rel) {
        switch (rel) {
            case Rel.Read read -> read.assignments().forEach(this::follow);
            case Rel.Project project -> project.assignments().forEach(this::follow);
            case Rel.Unnest unnest -> unnest.lists().forEach(this::follow);
            case Rel.Union union -> follow(union);
            case Rel.Aggregate aggregate -> aggregate.calls().forEach(this::follow);
            case Rel.Window window ->
                window.calls().stream().map(WindowCall::call).forEach(this::follow);
            case Rel.Filter filter -> originsOf(filter.predicate());
            case Rel.Join join -> originsOf(join.condition());
            case Rel.Opaque whole -> {
                // Its formulas are not followed, so each column that it names may meet each of its codes.
                List<Column> read = whole.tables().stream()
                        .flatMap(table -> table.columns().stream())
                        .filter(origins::containsKey)
                        .toList();
                convertsABranch |= !read.isEmpty()
                        && Wording.words(whole.sql()).stream().anyMatch(word -> word.matches("union|except|intersect"));
                for (Column input : read) {
                    String key = Layout.keyOf(input.name());
                    List<Name> names = originsOf(input.ref());
                    if (Wording.words(whole.sql()).contains(key)) {
                        Wording.texts(whole.sql()).stream()
                                .filter(text -> text.matches("[+0]\\d+"))
                                .forEach(code ->
                                        note(names, Set.of(type.equals(Type.VARCHAR) ? code : asInteger(code))));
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

    private void follow(Rel.Union union) {
        union.branches()
                .forEach(branch ->
                        Assignment.pairs(union.columns(), branch.columns()).forEach(this::follow));
        for (Rel branch : union.branches()) {
            for (int i = 0; i < union.columns().size(); i++) {
                convertsABranch |= origins.containsKey(union.columns().get(i))
                        && branch instanceof Rel.Project project
                        && project.assignments().get(i).value() instanceof Expr.Cast cast
                        && !cast.input().reads().isEmpty()
                        && !hasType(cast.input().type());
            }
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
        if (found.isEmpty() || !hasType(value.type())) {
            return List.of();
        }
        Set<String> constants = new LinkedHashSet<>();
        value.operands().stream().flatMap(this::constantIn).forEach(constants::add);
        List<Expr> choices = switch (value) {
            case Expr.Case choice -> Lists.join(choice.results(), List.of(choice.otherwise()));
            case Expr.Call call when call.function().equals("coalesce") -> call.arguments();
            default -> List.of();
        };
        hasDefault |= choices.stream()
                        .anyMatch(each -> each instanceof Expr.Ref ref
                                && origins.containsKey(ref.column())
                                && ref.column()
                                        .name()
                                        .equalsIgnoreCase(
                                                origins.get(ref.column()).key()))
                && choices.stream().flatMap(this::constantIn).findAny().isPresent();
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

    private Stream<String> constantIn(Expr value) {
        return switch (value) {
            case Expr.Literal(Type own, String text) when hasType(own) -> Stream.ofNullable(text);
            case Expr.Cast(Expr.Literal(Type _, String text), Type to, boolean _)
            when hasType(to) -> Stream.ofNullable(text);
            default -> Stream.empty();
        };
    }

    private boolean hasType(Type other) {
        return other.equals(type) || other.children().stream().anyMatch(this::hasType);
    }
}
