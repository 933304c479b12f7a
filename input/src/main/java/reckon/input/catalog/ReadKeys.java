package reckon.input.catalog;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import reckon.input.format.Layout;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.SourceSpec;
import reckon.plan.Type;

/** Which parts of its nested columns a pipeline uses. A part that goes into anything but a field's name is used whole. */
final class ReadKeys {
    /** @param path has the names of the structs around it, as in {@code fee.amount}, and nothing for a list */
    private record Part(SourceSpec source, String column, String path) {}

    private final Pipeline pipeline;
    private final Map<Column, Part> parts = new HashMap<>();
    private final Set<Part> used = new HashSet<>();

    ReadKeys(Pipeline pipeline) {
        this.pipeline = pipeline;
        for (Pipeline.Step step : pipeline.steps()) {
            step.body().operators().toList().reversed().forEach(this::follow);
            if (step.role() != Pipeline.Role.VIEW) {
                useAll(step.body().columns());
            }
        }
    }

    /** The paths within a column that is read. */
    List<String> of(SourceSpec source, String column) {
        List<String> paths = used.stream()
                .filter(part -> part.source().equals(source) && part.column().equals(column))
                .map(Part::path)
                .toList();
        return paths.isEmpty() ? List.of(Layout.keyOf(column)) : paths;
    }

    private void follow(Rel rel) {
        switch (rel) {
            case Rel.Scan scan -> {
                SourceSpec source = pipeline.sources().get(scan.source()).spec();
                for (Column column : scan.columns()) {
                    parts.put(column, new Part(source, column.name(), Layout.keyOf(column.name())));
                }
            }
            case Rel.Read read -> read.assignments().forEach(this::assign);
            case Rel.Project project -> project.assignments().forEach(this::assign);
            case Rel.Unnest unnest -> unnest.lists().forEach(this::assign);
            case Rel.Filter filter -> use(filter.predicate());
            case Rel.Join join -> {
                use(join.condition());
                useAll(Lists.join(join.leftKeys(), join.rightKeys()));
            }
            case Rel.Aggregate groups -> {
                useAll(groups.keys());
                groups.calls().forEach(call -> useAll(call.reads()));
            }
            case Rel.Window window -> {
                useAll(Lists.join(window.keys(), SortKey.columnsOf(window.orderBy())));
                window.calls().forEach(call -> useAll(call.call().reads()));
            }
            case Rel.Dedup dedup -> useAll(Lists.join(dedup.keys(), SortKey.columnsOf(dedup.orderBy())));
            case Rel.Limit limit -> useAll(SortKey.columnsOf(limit.orderBy()));
            case Rel.Numbering numbering -> useAll(List.of(numbering.series(), numbering.ordinal()));
            default -> rel.inputs().forEach(input -> useAll(input.columns()));
        }
    }

    /** A field that is taken out counts as used, unless it has fields of its own. */
    private void assign(Assignment assignment) {
        Optional<Part> part = partOf(assignment.value());
        part.ifPresent(own -> parts.put(assignment.column(), own));
        if (part.isEmpty() || assignment.column().type().children().isEmpty()) {
            use(assignment.value());
        }
    }

    private Optional<Part> partOf(Expr value) {
        if (value instanceof Expr.Call call
                && call.function().equals("struct_extract")
                && call.arguments().getLast() instanceof Expr.Literal(Type type, String name)
                && type.equals(Type.VARCHAR)
                && name != null) {
            return partOf(call.arguments().getFirst())
                    .map(outer -> new Part(outer.source(), outer.column(), outer.path() + "." + Layout.keyOf(name)));
        }
        return value instanceof Expr.Ref ref ? Optional.ofNullable(parts.get(ref.column())) : Optional.empty();
    }

    /** Each {@code unnest} takes the length of its list, which needs no key. */
    private void use(Expr value) {
        if (value instanceof Expr.Call call
                && call.function().equals("len")
                && call.arguments().getFirst() instanceof Expr.Ref) {
            return;
        }
        partOf(value).ifPresentOrElse(used::add, () -> value.operands().forEach(this::use));
    }

    private void useAll(Collection<Column> columns) {
        columns.forEach(column -> use(column.ref()));
    }
}
