package reckon.sql.bind;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Pipeline.Role;
import reckon.plan.Pipeline.Step;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.Untranslatable;
import reckon.sql.builtin.TimeGuards;
import reckon.sql.cast.ComparedTexts;
import reckon.sql.database.Session;
import reckon.sql.database.Types;
import reckon.sql.lower.Context;
import reckon.sql.lower.NanSigns;
import reckon.sql.lower.PlanReader;
import reckon.sql.lower.Relation;
import reckon.sql.lower.Steps;
import reckon.sql.script.Definition;
import reckon.sql.script.PartitionedBy;
import reckon.sql.text.Fragment;
import tools.jackson.databind.JsonNode;

/** Turns DuckDB's plan of an accepted statement into steps, and lets later statements read its rows. */
final class StatementSteps {
    private final Context context;
    private final Tables tables;
    private final Names names;
    private final ComparedTexts compared;
    private final Session session;
    private final OpaqueStatement opaque;
    private final Consumer<Rel> rebinding;
    private final Steps steps;

    /** The views that call {@code error}, themselves or through another view. */
    private final Set<String> raisingViews = new HashSet<>();

    StatementSteps(
            Context context,
            Tables tables,
            Names names,
            ComparedTexts compared,
            Session session,
            OpaqueStatement opaque,
            Consumer<Rel> rebinding) {
        this.context = context;
        this.tables = tables;
        this.names = names;
        this.compared = compared;
        this.session = session;
        this.opaque = opaque;
        this.rebinding = rebinding;
        this.steps = context.steps();
    }

    void take(Definition definition, List<Fragment.Edit> sources, JsonNode plan) {
        names.noteReads(definition, plan);
        if (definition.kind() == Definition.Kind.TABLE) {
            requireReadableNames(plan);
        }
        List<Tables.Declared> columns = Nodes.list(plan, "expressions").stream()
                .map(StatementSteps::declaration)
                .toList();
        Steps.Shared result = translate(definition, sources, plan);
        if (names.mayBeRead(definition)) {
            tables.define(definition.name(), columns, () -> steps.read(result));
        }
        reachErrors(definition, plan, result);
    }

    /**
     * DuckDB computes all of a stored table, and we only what others need of one that is not published, and no
     * sort key of any. So if it can reach
     * an {@code error}, a check reads all of it.
     */
    private void reachErrors(Definition definition, JsonNode plan, Steps.Shared result) {
        boolean raises = ErrorCalls.anyIn(plan)
                || Nodes.all(plan).stream()
                        .anyMatch(node ->
                                raisingViews.contains(PlanReader.table(node).toLowerCase(Locale.ROOT)));
        if (raises && definition.kind() == Definition.Kind.VIEW) {
            raisingViews.add(definition.key());
        } else if (raises
                && definition.kind() != Definition.Kind.CHECK
                && (names.role(definition) == Role.VIEW || hasOwnSortKeys(result.body()))) {
            Relation all = steps.read(result);
            Rel columns = Rel.Project.keep(all.rel(), List.copyOf(all.needed()));
            String name = steps.claim("check at line " + definition.line());
            steps.add(List.of(new Step(name, Role.CHECK, columns, definition.line())));
        }
    }

    private Steps.Shared translate(Definition definition, List<Fragment.Edit> sources, JsonNode plan) {
        String construct;
        try {
            Relation rows = new PlanReader(context, definition.name(), tables::read).read(plan);
            return add(definition, plan, rows, !Rebinding.isPlain(plan));
        } catch (Untranslatable e) {
            steps.discardParts();
            construct = e.construct();
        }
        if (construct.equals(NanSigns.CONSTRUCT)) {
            String query = TimeGuards.withWholeUnits(
                    definition.select(definition.body().text(sources)));
            if (NanSigns.restore(plan, compared.treesFor(query), session)) {
                return translate(definition, sources, plan);
            }
        }
        try {
            Relation rows = opaque.wrap(definition, sources, plan, construct);
            return add(definition, plan, rows, false);
        } catch (Refusal e) {
            if (!construct.equals(NanSigns.CONSTRUCT) || !NanSigns.forgo(plan, definition.body())) {
                throw e;
            }
            steps.discardParts();
            return translate(definition, sources, plan);
        }
    }

    private static Tables.Declared declaration(JsonNode column) {
        String name = Nodes.text(column, "alias");
        try {
            return new Tables.Declared(name, Types.spelling(Types.declared(column)));
        } catch (Untranslatable e) {
            throw new Refusal("the column " + Sql.identifier(name) + " has " + e.construct()
                    + ", which a view or table cannot hold; cast it to another type, such as VARCHAR");
        }
    }

    /** Adds the statement's steps, and returns the one that later statements read. */
    private Steps.Shared add(Definition definition, JsonNode plan, Relation rows, boolean verify) {
        String name = names.step(definition);
        Role role = names.role(definition);
        boolean keepsOrder = names.isReadInOrder(definition) || (role != Role.CHECK && ErrorCalls.anyIn(plan));
        Relation named = named(keepsOrder ? rows : rows.unordered(), Nodes.list(plan, "expressions"));
        // A table has exactly its columns, so an order on others needs a step before it.
        boolean hidesOrder = role != Role.VIEW && hasOwnSortKeys(named);
        Steps.Shared shared = new Steps.Shared(hidesOrder ? steps.claim(name + ".ordered") : name, named);
        List<Step> added = new ArrayList<>(
                steps.assemble(new Step(shared.step(), hidesOrder ? Role.VIEW : role, named.rel(), definition.line())));
        if (verify) {
            added.forEach(step -> verify(step.body()));
        }
        if (hidesOrder) {
            Relation read = steps.read(shared);
            Rel visible = new Rel.Project(
                    read.rel(), read.slots().stream().map(Assignment::keep).toList());
            added.add(new Step(name, role, visible, definition.line()));
        }
        List<String> partitionedBy = PartitionedBy.among(named.slots(), definition);
        if (role == Role.OUTPUT) {
            Step table = added.removeLast();
            added.add(new Step(table.name(), role, table.body(), table.line(), partitionedBy));
        }
        steps.add(added);
        return shared;
    }

    private static boolean hasOwnSortKeys(Relation rows) {
        return rows.needed().size() > rows.slots().size();
    }

    private void verify(Rel body) {
        try {
            rebinding.accept(body);
        } catch (Refusal e) {
            throw new Untranslatable("a call that cannot be taken apart (" + e.getMessage() + ")");
        }
    }

    /** One column of the right name for each slot, and then those that only the order needs. */
    private Relation named(Relation rows, List<JsonNode> columns) {
        Map<Column, Column> renamed = new HashMap<>();
        List<Assignment> assignments = new ArrayList<>();
        for (int i = 0; i < columns.size(); i++) {
            Column slot = Relation.slot(rows.slots(), i);
            String name = Nodes.text(columns.get(i), "alias");
            Column column = slot.name().equals(name) ? slot : context.columns().create(name, slot.type());
            renamed.putIfAbsent(slot, column);
            assignments.add(new Assignment(column, slot.ref()));
        }
        List<Column> slots = assignments.stream().map(Assignment::column).toList();
        List<SortKey> order = new ArrayList<>();
        for (SortKey key : rows.order()) {
            if (renamed.putIfAbsent(key.column(), key.column()) == null) {
                assignments.add(Assignment.keep(key.column()));
            }
            order.add(
                    new SortKey(renamed.getOrDefault(key.column(), key.column()), key.descending(), key.nullsFirst()));
        }
        Rel rel = rows.rel() instanceof Rel.Project project
                        && project.assignments().stream().allMatch(Assignment::isKept)
                ? project.input()
                : rows.rel();
        return new Relation(new Rel.Project(rel, List.copyOf(assignments)), slots, order);
    }

    /** DuckDB tells repeated names apart only by the letters A to Z, and no scan could read the others back. */
    private static void requireReadableNames(JsonNode plan) {
        List<String> columns = Lists.map(Nodes.list(plan, "expressions"), column -> Nodes.text(column, "alias"));
        for (List<String> alike : Lists.grouped(columns, name -> name.toLowerCase(Locale.ROOT))) {
            if (alike.size() > 1) {
                throw new Refusal("the columns " + Sql.commas(alike, Sql::identifier)
                        + " differ only in case, so the table could not be read back; rename one");
            }
        }
    }
}
