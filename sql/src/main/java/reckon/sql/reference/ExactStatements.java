package reckon.sql.reference;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Pipeline.Role;
import reckon.plan.Pipeline.Step;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.Type;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.Untranslatable;
import reckon.sql.database.Session;
import reckon.sql.database.Types;
import reckon.sql.fraction.Origin;
import reckon.sql.fraction.Twins;
import reckon.sql.fraction.UnusedTwins;
import reckon.sql.fraction.Use;
import reckon.sql.lower.Context;
import reckon.sql.lower.PlanReader;
import reckon.sql.lower.Relation;
import reckon.sql.lower.Steps;
import reckon.sql.lower.WholeQuotients;
import reckon.sql.script.Definition;
import reckon.sql.text.Calls;
import reckon.sql.write.ExprWriter;
import reckon.sql.write.SqlWriter;
import tools.jackson.databind.JsonNode;

/**
 * Gives the reference run its exact cents. A statement that uses a fraction is written back from its bound plan, as is what
 * gives it those fractions. All others run as they are written.
 */
final class ExactStatements {
    private final Session session;
    private final Context context;
    private final Twins twins;

    /** The statements that have fractions to give, by their keys. */
    private final Map<String, Steps.Shared> planned = new HashMap<>();

    /** What is known of the columns of those that run whole. */
    private final Map<String, List<Origin>> wholes = new HashMap<>();

    /** The SQL that reads each scanned table, with its position last. */
    private final List<String> scans = new ArrayList<>();

    /** The steps that nothing has needed yet. */
    private final Map<String, Rel> waiting = new LinkedHashMap<>();

    private final boolean bills;

    private int exactUses;

    /** Whether the statement at hand prints only for people, as a check does. */
    private boolean reports;

    /** @param bills whether a quotient without its fraction is refused, as it is in a run */
    ExactStatements(Session session, boolean bills) {
        this.session = session;
        this.bills = bills;
        this.context = Context.forConstants(session);
        this.twins = new Twins(context.columns(), context.constants()::foldWaiting, this::note, (_, _) -> List.of());
    }

    private void note(Use use, Origin origin, boolean isExact) {
        if (!isExact && use.isRefused(bills, reports)) {
            throw new Refusal(use.refusal());
        }
        exactUses += isExact ? 1 : 0;
    }

    /**
     * @param overFiles gives the SQL that reads a table, from its quoted name
     * @return the query that must run in place of the statement's, if any
     */
    Optional<String> queryFor(Definition statement, JsonNode plan, UnaryOperator<String> overFiles) {
        reports = statement.kind() == Definition.Kind.CHECK || statement.name().startsWith(Pipeline.FINDINGS);
        if (statement.replaces()) {
            List.copyOf(waiting.keySet()).forEach(this::compute);
        }
        List<JsonNode> nodes = Nodes.all(plan);
        boolean hasDoubles =
                nodes.stream().anyMatch(node -> Nodes.text(node, "id").equals("DOUBLE"));
        Optional<String> query = Optional.empty();
        Optional<Steps.Shared> rows = Optional.empty();
        List<Origin> origins = List.of();
        int before = exactUses + context.constants().exactUses();
        try {
            if (hasDoubles) {
                rows = Optional.of(carry(statement, plan, overFiles));
            }
        } catch (Untranslatable _) {
            context.steps().discardParts();
            origins = new WholeQuotients(context, bills, this::originsOf).audit(plan);
        }
        rows = rows.filter(shared -> exactUses + context.constants().exactUses() > before || givesFractions(shared));
        // A statement that draws must be computed once, for its own rows and for its fractions.
        if (exactUses + context.constants().exactUses() > before
                || nodes.stream().anyMatch(node -> Calls.CHOICES.contains(Nodes.function(node)))) {
            query = rows.map(shared -> shown(shared, plan));
        }
        planned.remove(statement.key());
        rows.filter(this::givesFractions).ifPresent(shared -> planned.put(statement.key(), shared));
        wholes.put(statement.key(), origins);
        return query;
    }

    private boolean givesFractions(Steps.Shared rows) {
        return rows.body().needed().stream()
                .anyMatch(column -> Origin.appliesTo(column.type()) && twins.originOf(column) != Origin.MEASURED);
    }

    private List<Origin> originsOf(String table) {
        String key = table.toLowerCase(Locale.ROOT);
        Steps.Shared rows = planned.get(key);
        return rows == null
                ? wholes.getOrDefault(key, List.of())
                : Lists.map(rows.body().slots(), twins::originOf);
    }

    private Steps.Shared carry(Definition statement, JsonNode plan, UnaryOperator<String> overFiles) {
        Relation read = new PlanReader(context, statement.name(), table -> read(table, plan, overFiles)).read(plan);
        Relation rows =
                new Relation(Rel.Project.keep(read.rel(), List.copyOf(read.needed())), read.slots(), read.order());
        String name = context.steps().claim(statement.name() + ".fractions");
        List<Step> steps = context.steps().assemble(new Step(name, Role.VIEW, rows.rel(), statement.line()));
        List<Rel> bodies = Lists.map(steps, step -> twins.carry(step.body()));
        UnusedTwins unused = twins.unused();
        unused.keep(bodies.getLast().columns());
        for (int i = steps.size() - 1; i >= 0; i--) {
            waiting.put(steps.get(i).name(), unused.dropped(bodies.get(i)));
        }
        return new Steps.Shared(name, rows);
    }

    private Relation read(String table, JsonNode plan, UnaryOperator<String> overFiles) {
        Steps.Shared shared = planned.get(table.toLowerCase(Locale.ROOT));
        if (shared != null) {
            return context.steps().read(shared);
        }
        List<Column> slots = PlanReader.columnsOf(plan, table, context.columns());
        List<Origin> origins = originsOf(table);
        IntStream.range(0, origins.size()).forEach(i -> twins.declare(slots.get(i), origins.get(i)));
        String name = Sql.identifier(table);
        String source = overFiles.apply(name);
        Column position = context.columns().create("position", Type.BIGINT);
        List<Column> all = Lists.join(slots, List.of(position));
        scans.add("SELECT %s, row_number() OVER () AS %s FROM (FROM %s) t(%s)"
                .formatted(
                        Sql.commas(slots, column -> SqlWriter.as(Sql.name(column), column)),
                        Sql.name(position),
                        source,
                        Sql.commas(slots, Sql::name)));
        // Files have no order, and a table has the one in which it was stored.
        List<SortKey> order = source.equals(name) ? List.of(SortKey.ascending(position)) : List.of();
        return new Relation(new Rel.Scan(scans.size() - 1, all), slots, order);
    }

    private String shown(Steps.Shared rows, JsonNode plan) {
        List<JsonNode> columns = Nodes.list(plan, "expressions");
        List<String> items = IntStream.range(0, columns.size())
                .mapToObj(i -> "CAST(%s AS %s) AS %s"
                        .formatted(
                                Sql.name(twins.current(rows.body().slots().get(i))),
                                Types.spelling(Types.declared(columns.get(i))),
                                Sql.identifier(Nodes.text(columns.get(i), "alias"))))
                .toList();
        return "SELECT " + String.join(", ", items) + " FROM " + compute(rows.step())
                + ExprWriter.totalOrderBy(twins.current(rows.body().order()));
    }

    /** @return the quoted name of the table that has the step's rows */
    private String compute(String step) {
        String table = Sql.identifier("reckon step " + step);
        Rel body = waiting.remove(step);
        if (body != null) {
            session.execute("CREATE TEMP TABLE " + table + " AS " + new SqlWriter(this::serve, 0).select(body));
        }
        return table;
    }

    private Optional<String> serve(Rel rel) {
        if (rel instanceof Rel.Scan scan) {
            return Optional.of(scans.get(scan.source()));
        }
        if (!(rel instanceof Rel.Read read)) {
            return Optional.empty();
        }
        List<String> items = Lists.map(
                read.assignments(),
                copy -> Sql.name(copy.value().reads().getFirst()) + " AS " + Sql.name(copy.column()));
        return Optional.of("SELECT " + String.join(", ", Lists.join(items, List.of("true AS nothing"))) + " FROM "
                + compute(read.step()));
    }
}
