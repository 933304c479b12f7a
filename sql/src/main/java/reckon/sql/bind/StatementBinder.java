package reckon.sql.bind;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.ColumnFactory;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Pipeline.Role;
import reckon.plan.Pipeline.Step;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.index.UniqueIndex;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.Session;
import reckon.sql.Sql;
import reckon.sql.Types;
import reckon.sql.cast.ComparedTexts;
import reckon.sql.cast.HiddenCasts;
import reckon.sql.cast.StrictCasts;
import reckon.sql.cast.TimeGuards;
import reckon.sql.cast.WrittenCasts;
import reckon.sql.dialect.Clock;
import reckon.sql.dialect.Mends;
import reckon.sql.dialect.ReleasedCalls;
import reckon.sql.dialect.WindowDraws;
import reckon.sql.index.IndexStatement;
import reckon.sql.index.KeyOrigins;
import reckon.sql.lower.Constants;
import reckon.sql.lower.ExprReader;
import reckon.sql.lower.NanSigns;
import reckon.sql.lower.PlanReader;
import reckon.sql.lower.Relation;
import reckon.sql.lower.Untranslatable;
import reckon.sql.script.Definition;
import reckon.sql.script.FileReads;
import reckon.sql.script.Fragment;
import reckon.sql.script.Names;
import reckon.sql.script.WrittenOut;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Binds the statements of one pipeline, in order. */
final class StatementBinder {
    /** For the SQL that the user wrote. It has {@link StrictCasts}. */
    private final Session session;

    /** For the SQL that we write. Like a worker's, it has no macro that could hide a built-in function. */
    private final Session plain;

    private final BindSettings settings;
    private final Context context;
    private final Steps steps;
    private final Tables tables;
    private final Names names;
    private final HiddenCasts casts;
    private final ComparedTexts compared;
    private final WrittenOut writtenOut;
    private final Findings findings;
    private final List<UniqueIndex> indexes = new ArrayList<>();
    private final Mends mends;
    private final ReleasedCalls releasedCalls = new ReleasedCalls();

    /** The views that call {@code error}, themselves or through another view. */
    private final Set<String> raisingViews = new HashSet<>();

    StatementBinder(
            Session session,
            Session plain,
            BindSettings settings,
            Function<SourceSpec, Source> sources,
            List<Definition> definitions) {
        ColumnFactory columns = new ColumnFactory(0);
        this.session = session;
        this.plain = plain;
        this.settings = settings;
        this.steps = new Steps(columns);
        this.context = new Context(columns, new Constants(plain), new Clock(settings.admitted()), steps);
        this.tables = new Tables(session, context, sources);
        this.names = new Names(definitions, steps);
        this.casts = new HiddenCasts(session);
        this.compared = new ComparedTexts(session, context);
        this.writtenOut = new WrittenOut(session);
        this.findings = new Findings(plain);
        this.mends = new Mends(session, this::plan, macro -> releasedCalls.defineWithTwin(macro, this::defineMacro));
        session.setVariables(Restrictions.asSpelled(settings.variables(), definitions));
        session.execute(ExprReader.NEXT_NUMBER);
        if (definitions.stream().anyMatch(definition -> Clock.isMentioned(definition.body()))) {
            context.clock().macros().forEach(session::execute);
        }
    }

    Pipeline pipeline(List<String> claimed) {
        if (steps.all().stream().allMatch(step -> step.role() == Role.VIEW)) {
            throw new Refusal("the pipeline has no output; write one with CREATE TABLE name AS SELECT ...");
        }
        return new Pipeline(tables.sources(), steps.all(), context.columns().nextId(), List.copyOf(indexes), claimed);
    }

    /** None if an argument needs an earlier macro, or is wrong; binding the statement will tell which. */
    Stream<SourceSpec> evidentSources(Definition definition) {
        try {
            Restrictions.checkText(definition.body(), settings.variables());
            return new FileReads(session).in(definition).stream().map(FileReads.FileRead::spec);
        } catch (Refusal e) {
            return Stream.empty();
        }
    }

    void bind(Definition written) {
        if (written.kind() == Definition.Kind.INDEX) {
            bindIndex(written);
            return;
        }
        Definition definition = mends.parsedWhole(written);
        Fragment body = definition.body();
        Restrictions.checkText(body, settings.variables());
        writtenOut.check(definition);
        names.define(definition);
        if (definition.kind() == Definition.Kind.MACRO) {
            mends.define(definition);
            return;
        }
        List<Fragment.Edit> sources = sources(definition);
        String query = body.text(sources);
        JsonNode plan = plan(definition, query);
        boolean countsRows = definition.kind() == Definition.Kind.CHECK && findings.areRowsOf(plan);
        if (!countsRows || ErrorCalls.anyNeededBy(plan, plain)) {
            ErrorCalls.refuseDropped(plan, TimeGuards.withWholeUnits(definition.select(query)), plain);
        }
        if (countsRows) {
            Definition counting = Checks.failingOnRows(definition, ErrorCalls.anyIn(plan));
            bindQuery(counting, sources(counting));
        } else {
            findings.note(definition, plan);
            bindQuery(definition, sources, plan);
        }
    }

    private void bindIndex(Definition definition) {
        String name = IndexStatement.tableOf(definition);
        Relation table = tables.read(name);
        IndexStatement statement = IndexStatement.of(definition, table.slots(), settings.histories());
        Rel.Read read = (Rel.Read) table.rel();
        List<Column> keys = Lists.map(
                IndexStatement.columnsOf(definition, table.slots()),
                key -> read.origins().get(read.columns().indexOf(key)));
        KeyOrigins origins = new KeyOrigins(steps.all());
        origins.refuseDrawn(keys);
        UniqueIndex index = new UniqueIndex(
                definition.key(),
                statement.columns(),
                names.outputs().filter(name::equalsIgnoreCase).findFirst().orElse(null),
                origins.constantKeys(read.step(), keys, plain));
        indexes.add(index);
        List<Definition> restated = Lists.join(
                index.constantKeys() == null ? List.of(statement.hiddenTable()) : List.of(),
                statement.history().decides(index.claims()) ? List.of() : statement.check());
        restated.forEach(names::expect);
        restated.forEach(this::bind);
    }

    private void defineMacro(Definition macro) {
        String text = macro.body().text(sources(macro));
        casts.createMacro(macro, text);
        compared.define(macro, macro.createMacro(text));
    }

    private List<Fragment.Edit> sources(Definition definition) {
        return new FileReads(session).in(definition).stream().map(this::standIn).toList();
    }

    private void bindQuery(Definition definition, List<Fragment.Edit> sources) {
        bindQuery(definition, sources, plan(definition, definition.body().text(sources)));
    }

    private void bindQuery(Definition written, List<Fragment.Edit> sources, JsonNode plan) {
        Definition mended = mends.mended(written, plan);
        if (mended.equals(written)) {
            bindMended(written, sources, plan);
        } else {
            bindMended(mended, sources(mended), plan(mended));
        }
    }

    private void bindMended(Definition written, List<Fragment.Edit> sources, JsonNode plan) {
        Definition released = releasedCalls
                .rewritten(written, plan)
                .filter(this::binds)
                .findFirst()
                .orElse(written);
        Definition definition = withTriedCasts(released, plan);
        if (definition.equals(written)) {
            bindAsItIs(written, sources, plan);
            return;
        }
        List<Fragment.Edit> moved = sources(definition);
        bindAsItIs(definition, moved, plan(definition, definition.body().text(moved)));
    }

    /** Where {@link HiddenCasts} would refuse a constant, a guard in the text lets its TRY_CAST give NULL. */
    private Definition withTriedCasts(Definition definition, JsonNode plan) {
        if (definition.body().tokens().stream().noneMatch(token -> token.is("try_cast") || token.is("try"))
                || binds(definition)) {
            return definition;
        }
        Definition guarded = definition.with(
                plan, WrittenCasts.guarded(plain, definition.body().text(), definition.line()));
        return binds(guarded) ? guarded : definition;
    }

    private boolean binds(Definition definition) {
        try {
            String query = definition.body().text(sources(definition));
            plan(definition, query);
            casts.check(definition.select(query));
            return true;
        } catch (Refusal _) {
            return false;
        }
    }

    private void bindAsItIs(Definition definition, List<Fragment.Edit> sources, JsonNode plan) {
        Restrictions.checkPlan(plan);
        casts.check(definition.select(definition.body().text(sources)));

        names.noteReads(definition, plan);
        List<String> columns = Nodes.list(plan, "expressions").stream()
                .map(StatementBinder::declaration)
                .toList();
        Steps.Shared result = translate(definition, sources, plan);
        if (names.mayBeRead(definition)) {
            tables.define(definition.name(), columns, () -> steps.read(result));
        }
        reachErrors(definition, plan, result);
    }

    /**
     * DuckDB computes all of a stored table, and we only what others need of one that is not published. So if it can reach
     * an {@code error}, a check reads all of it.
     */
    private void reachErrors(Definition definition, JsonNode plan, Steps.Shared result) {
        boolean raises = ErrorCalls.anyIn(plan)
                || Nodes.all(plan).stream()
                        .anyMatch(node ->
                                raisingViews.contains(PlanReader.table(node).toLowerCase(Locale.ROOT)));
        if (raises && definition.kind() == Definition.Kind.VIEW) {
            raisingViews.add(definition.key());
        } else if (raises && names.role(definition) == Role.VIEW) {
            Relation all = steps.read(result);
            Rel columns = Rel.Project.keep(all.rel(), all.slots());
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
            Relation rows = new OpaqueStatement(context, tables, names, compared, session, plain, settings)
                    .wrap(definition, sources, plan, construct);
            return add(definition, plan, rows, false);
        } catch (Refusal e) {
            if (!construct.equals(NanSigns.CONSTRUCT) || !NanSigns.forgo(plan, definition.body())) {
                throw e;
            }
            steps.discardParts();
            return translate(definition, sources, plan);
        }
    }

    private JsonNode plan(Definition definition) {
        return plan(definition, definition.body().text(sources(definition)));
    }

    private JsonNode plan(Definition definition, String query) {
        try {
            String written = definition.select(query);
            String guarded = TimeGuards.withWholeUnits(written);
            JsonNode plan = session.plan(written, definition.body().line());
            if (!guarded.equals(written)) {
                plan = withNamesOf(plan, session.plan(guarded, definition.body().line()));
            }
            compared.guard(plan, guarded);
            return plan;
        } catch (Refusal e) {
            if (String.valueOf(e.getMessage()).contains(WindowDraws.REFUSAL)
                    && !WindowDraws.hidden(query).equals(query)) {
                return plan(definition, WindowDraws.hidden(query));
            }
            throw Restrictions.explain(e, query);
        }
    }

    /** A guard would show in the name of a column that has no alias. */
    private static JsonNode withNamesOf(JsonNode written, JsonNode guarded) {
        List<JsonNode> columns = Nodes.list(written, "expressions");
        for (int i = 0; i < columns.size(); i++) {
            ((ObjectNode) guarded.path("expressions").path(i)).put("alias", Nodes.text(columns.get(i), "alias"));
        }
        return guarded;
    }

    private Fragment.Edit standIn(FileReads.FileRead read) {
        Source source = tables.source(read.spec());
        if (read.spec().published()) {
            names.requireCaseOfOutputs(read.spec().globs());
        }
        if (read.spec().published() && source.files().isEmpty()) {
            // On the first night there is nothing to read. A misspelt name would look the same, and bill twice.
            for (String glob : read.spec().globs()) {
                if (!names.isOutputIn(glob)) {
                    throw new Refusal("nothing is published under " + FileReads.PUBLISHED + glob
                            + ", and this pipeline has no table of that name");
                }
            }
        }
        return read.replaceWith(Sql.identifier(tables.standIn(read.spec())));
    }

    private static String declaration(JsonNode column) {
        String name = Sql.identifier(Nodes.text(column, "alias"));
        try {
            return name + " " + Types.spelling(Types.declared(column));
        } catch (Untranslatable e) {
            throw new Refusal("the column " + name + " has " + e.construct()
                    + ", which a view or table cannot hold; cast it to another type, such as VARCHAR");
        }
    }

    /** Adds the statement's steps, and returns the one that later statements read. */
    private Steps.Shared add(Definition definition, JsonNode plan, Relation rows, boolean verify) {
        String name = names.step(definition);
        Role role = names.role(definition);
        Relation named = named(names.mayBeRead(definition) ? rows : rows.unordered(), Nodes.list(plan, "expressions"));
        // A table has exactly its columns, so an order on others needs a step before it.
        boolean hidesOrder =
                role != Role.VIEW && named.needed().size() > named.slots().size();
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
        steps.add(added);
        return shared;
    }

    private void verify(Rel body) {
        try {
            Rebinding.bind(plain, body);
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
}
