package reckon.sql.index;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Pipeline.Step;
import reckon.plan.Rel;
import reckon.sql.Refusal;
import reckon.sql.Session;
import reckon.sql.Sql;
import reckon.sql.script.Limits;
import reckon.sql.write.SqlWriter;

/** Where the keys of an index come from: drawn values are refused, and keys that need no input are computed at once. */
public final class KeyOrigins {
    /** The ledger keeps constant keys for good, so more than these go into files. */
    private static final int MOST_CONSTANT_KEYS = 32;

    private static final int LONGEST_CONSTANT = 200;

    private final List<Step> steps;
    private final Set<Column> drawn = new HashSet<>();
    private final Set<String> constantSteps = new HashSet<>();

    public KeyOrigins(List<Step> steps) {
        this.steps = steps;
        for (Step step : steps) {
            List<Rel> operators = step.body().operators().toList();
            operators.reversed().forEach(this::follow);
            if (operators.stream().allMatch(this::isConstant)) {
                constantSteps.add(step.name());
            }
        }
    }

    /** The names of each output's columns that are computed from next_number, random or uuid. */
    public SortedMap<String, List<String>> drawnOutputs() {
        SortedMap<String, List<String>> byTable = new TreeMap<>();
        for (Step step : Lists.filter(steps, each -> each.role() == Pipeline.Role.OUTPUT)) {
            byTable.put(step.name(), Lists.map(Lists.filter(step.body().columns(), drawn::contains), Column::name));
        }
        return byTable;
    }

    public void refuseDrawn(List<Column> keys) {
        for (Column key : Lists.filter(keys, drawn::contains)) {
            throw new Refusal("the column " + key.name() + " is computed from next_number, random or uuid, so a second"
                    + " bill would have another key; index what is billed, such as an id of the input");
        }
    }

    /** Null if it is for the workers to compute them, or to say what is wrong with them. */
    public @Nullable List<List<String>> constantKeys(String step, List<Column> keys, Session session) {
        if (!constantSteps.contains(step)) {
            return null;
        }
        List<String> values = new ArrayList<>();
        try {
            String query = "SELECT unnest([%s]) FROM (FROM (%s) LIMIT %d)"
                    .formatted(
                            Sql.commas(keys, key -> IndexStatement.text(Sql.name(key), key.type())),
                            select(step),
                            MOST_CONSTANT_KEYS + 1);
            for (String value : session.column(query)) {
                if (value == null
                        || value.length() > LONGEST_CONSTANT
                        || values.size() == MOST_CONSTANT_KEYS * keys.size()) {
                    return null;
                }
                values.add(value);
            }
        } catch (Refusal _) {
            return null;
        }
        return values.stream().gather(Gatherers.windowFixed(keys.size())).toList();
    }

    private String select(String step) {
        String sql = new SqlWriter(this::serve, 0)
                .select(Lists.filter(steps, each -> each.name().equals(step))
                        .getFirst()
                        .body());
        // A step is written out for each reader, which can double the text at every level.
        if (sql.length() > Limits.CHARACTERS) {
            throw new Refusal("the keys take too much SQL");
        }
        return sql;
    }

    private Optional<String> serve(Rel rel) {
        return rel instanceof Rel.Read read
                ? Optional.of("SELECT %s FROM (%s)"
                        .formatted(
                                read.columns().isEmpty()
                                        ? "true"
                                        : Sql.commas(
                                                read.assignments(),
                                                each -> SqlWriter.as(
                                                        SqlWriter.expression(each.value(), 0), each.column())),
                                select(read.step())))
                : Optional.empty();
    }

    /** Only operators that leave no choice of rows or values, so that workers that compute the table get the same. */
    private boolean isConstant(Rel rel) {
        return rel.columns().stream().noneMatch(drawn::contains)
                && switch (rel) {
                    case Rel.Read read -> constantSteps.contains(read.step());
                    case Rel.Filter filter -> !filter.predicate().makesChoice();
                    case Rel.Join join -> !join.condition().makesChoice();
                    case Rel.Aggregate aggregate -> aggregate.calls().isEmpty();
                    case Rel.Values _, Rel.Project _, Rel.Union _, Rel.Unnest _, Rel.Opaque _ -> true;
                    default -> false;
                };
    }

    private void follow(Rel rel) {
        switch (rel) {
            case Rel.Numbering numbering -> drawn.add(numbering.result());
            case Rel.Read read -> follow(read.assignments());
            case Rel.Project project -> follow(project.assignments());
            case Rel.Unnest unnest -> follow(unnest.lists());
            case Rel.Union union ->
                union.branches().forEach(branch -> follow(Assignment.pairs(union.columns(), branch.columns())));
            case Rel.Aggregate aggregate -> aggregate.calls().forEach(call -> follow(call.arguments(), call.result()));
            case Rel.Window window ->
                window.calls().forEach(call -> follow(call.call().arguments(), call.result()));
            case Rel.Values values ->
                values.columns()
                        .forEach(column -> follow(
                                Lists.map(
                                        values.rows(),
                                        row -> row.get(values.columns().indexOf(column))),
                                column));
            case Rel.Opaque opaque -> {
                if (opaque.makesChoice()
                        || opaque.tables().stream()
                                .flatMap(table -> table.columns().stream())
                                .anyMatch(drawn::contains)) {
                    drawn.addAll(opaque.columns());
                }
            }
            case Rel.Scan _, Rel.Filter _, Rel.Join _, Rel.Dedup _, Rel.Limit _ -> {}
            case Rel.SieveBits _, Rel.Sieve _, Rel.Receive _, Rel.Lookup _, Rel.AssignRange _, Rel.Sample _ -> {}
        }
    }

    private void follow(List<Assignment> assignments) {
        assignments.forEach(assignment -> follow(List.of(assignment.value()), assignment.column()));
    }

    private void follow(List<Expr> values, Column result) {
        if (values.stream()
                .anyMatch(value -> value.makesChoice() || value.reads().stream().anyMatch(drawn::contains))) {
            drawn.add(result);
        }
    }
}
