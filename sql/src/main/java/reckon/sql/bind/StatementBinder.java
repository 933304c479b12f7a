package reckon.sql.bind;

import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import reckon.plan.Column;
import reckon.plan.ColumnFactory;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Pipeline.Role;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Spelling;
import reckon.plan.UniqueIndex;
import reckon.plan.index.Claims;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.builtin.TimeGuards;
import reckon.sql.cast.ComparedTexts;
import reckon.sql.cast.HiddenCasts;
import reckon.sql.cast.WrittenCasts;
import reckon.sql.database.Session;
import reckon.sql.database.SideSessions;
import reckon.sql.database.StrictCasts;
import reckon.sql.dialect.Mends;
import reckon.sql.dialect.ReleasedCalls;
import reckon.sql.index.IndexStatement;
import reckon.sql.index.KeyOrigins;
import reckon.sql.lower.Clock;
import reckon.sql.lower.ConstantQuotients;
import reckon.sql.lower.Constants;
import reckon.sql.lower.Context;
import reckon.sql.lower.ExprReader;
import reckon.sql.lower.MacroDefaults;
import reckon.sql.lower.Relation;
import reckon.sql.lower.Steps;
import reckon.sql.lower.WindowDraws;
import reckon.sql.script.Definition;
import reckon.sql.script.Script;
import reckon.sql.script.Variables;
import reckon.sql.text.Calls;
import reckon.sql.text.Fragment;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Binds the statements of one pipeline, in order. */
final class StatementBinder {
    /** For the SQL that the user wrote. It has {@link StrictCasts}. */
    private final Session session;

    /** For the SQL that we write. Like a worker's, it has no macro that could hide a built-in function. */
    private final Session plain;

    private final SideSessions side;
    private final BindSettings settings;
    private final Context context;
    private final Steps steps;
    private final Tables tables;
    private final Names names;
    private final HiddenCasts casts;
    private final ComparedTexts compared;
    private final boolean mentionsError;
    private final Checks checks = new Checks();
    private final List<UniqueIndex> indexes = new ArrayList<>();
    private final Map<Column, JsonNode> wholePlans = new HashMap<>();
    private final Mends mends;
    private final StatementSteps accepted;
    private final ReleasedCalls releasedCalls = new ReleasedCalls();

    StatementBinder(
            Session session,
            Session plain,
            BindSettings settings,
            Function<SourceSpec, Source> sources,
            List<Definition> definitions,
            SideSessions side,
            Consumer<Rel> rebinding,
            boolean marksDraws) {
        this.side = side;
        ColumnFactory columns = new ColumnFactory(0);
        this.session = session;
        this.plain = plain;
        this.settings = settings;
        this.steps = new Steps(columns);
        // The ledger keeps no more, and a run that is bound again must read the same clock.
        Clock clock = new Clock(settings.admitted().truncatedTo(ChronoUnit.MILLIS), marksDraws);
        this.context = new Context(columns, new Constants(plain), clock, steps);
        this.tables = new Tables(session, context, sources);
        this.names = new Names(definitions, steps);
        this.casts = new HiddenCasts(session);
        this.compared = new ComparedTexts(
                session, context, () -> tables.sources().stream().anyMatch(Source::guessesIntegers));
        this.mentionsError = Definition.mentionedIn(definitions).contains("error");
        OpaqueStatement opaque =
                new OpaqueStatement(context, tables, names, compared, session, plain, settings, wholePlans);
        this.accepted = new StatementSteps(context, tables, names, compared, session, opaque, rebinding);
        this.mends = new Mends(session, this::plan, macro -> releasedCalls.defineWithTwin(macro, this::defineMacro));
        session.setVariables(Variables.asSpelled(settings.variables(), definitions));
        session.execute(ExprReader.NEXT_NUMBER);
        if (marksDraws || definitions.stream().anyMatch(definition -> Clock.isMentioned(definition.body()))) {
            context.clock().macros(Calls.CHOICES).forEach(session::execute);
        }
    }

    Pipeline pipeline(List<String> claimed) {
        checks.verdict().ifPresent(verdict -> bindQuery(verdict, List.of()));
        if (steps.all().stream().allMatch(step -> step.role() == Role.VIEW)) {
            throw new Refusal("the pipeline has no output; write one with CREATE TABLE name AS SELECT ...");
        }
        Pipeline bound =
                new Pipeline(tables.sources(), steps.all(), context.columns().nextId(), List.copyOf(indexes), claimed);
        return ExactPipeline.of(bound, context, wholePlans);
    }

    void bind(Definition written) {
        if (written.kind() == Definition.Kind.INDEX) {
            bindIndex(written);
            return;
        }
        Definition definition = mends.parsedWhole(written);
        Fragment body = definition.body();
        Restrictions.checkText(body, settings.variables());
        names.define(definition);
        if (definition.kind() == Definition.Kind.MACRO) {
            mends.define(definition);
            return;
        }
        List<Fragment.Edit> sources = sources(definition);
        String query = body.text(sources);
        JsonNode plan = plan(definition, query);
        boolean countsRows = checks.failsOnRows(definition, plan);
        if (mentionsError) {
            JsonNode tree = plain.syntaxTree(TimeGuards.withWholeUnits(definition.select(query)), 0);
            ErrorCalls.refuseDropped(plan, tree, compared.macros(), countsRows);
        }
        if (countsRows) {
            Definition report = checks.report(definition, ErrorCalls.anyIn(plan));
            names.expect(report);
            bindQuery(report, sources(report));
        } else {

            bindQuery(definition, sources, plan);
        }
    }

    private void bindIndex(Definition definition) {
        String name = definition.indexedTable();
        Relation table = tables.read(name);
        IndexStatement statement = IndexStatement.of(definition, table.slots(), settings.histories());
        Rel.Read read = (Rel.Read) table.rel();
        List<Column> keys = keysOf(definition, table);
        KeyOrigins origins = new KeyOrigins(steps.all());
        if (!settings.histories().isRepeat()) {
            origins.refuseDrawn(keys);
        }
        UniqueIndex index = new UniqueIndex(
                definition.key(),
                statement.columns(),
                name,
                names.outputs().filter(Spelling.like(name)).findFirst().orElse(null),
                origins.constantKeys(read.step(), keys, plain));
        indexes.add(index);
        List<Definition> restated = Lists.join(
                index.constantKeys() == null ? List.of(statement.hiddenTable()) : List.of(),
                statement.history().decides(Claims.of(index))
                        ? List.of()
                        : statement.check(index.constantKeys() == null));
        restated.forEach(names::expect);
        restated.forEach(this::bindOwn);
    }

    /** As the step of the index's table has them. */
    private static List<Column> keysOf(Definition index, Relation table) {
        Rel.Read read = (Rel.Read) table.rel();
        return Lists.map(
                IndexStatement.columnsOf(index, table.slots()),
                key -> read.origins().get(read.columns().indexOf(key)));
    }

    void refuseMarkedKeys(Definition index) {
        new KeyOrigins(steps.all()).refuseMarked(keysOf(index, tables.read(index.indexedTable())));
    }

    /** What we have written ourselves has none of the forms that are refused or mended. */
    private void bindOwn(Definition definition) {
        names.define(definition);
        List<Fragment.Edit> sources = sources(definition);
        accepted.take(
                definition,
                sources,
                session.plan(
                        definition.select(definition.body().text(sources)),
                        definition.body().line()));
    }

    private void defineMacro(Definition macro) {
        String text = macro.body().text(sources(macro));
        casts.createMacro(macro, text);
        new MacroDefaults(new ConstantQuotients(session, plain)).refuseEndlessQuotients(macro.body());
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
        Definition definition = releasedCalls.rewritten(withTriedCasts(written, plan), plan, this::binds);
        mends.requireNames(definition, releasedCalls);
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
        accepted.take(definition, sources, plan);
    }

    private JsonNode plan(Definition definition) {
        return plan(definition, definition.body().text(sources(definition)));
    }

    private JsonNode plan(Definition definition, String query) {
        try {
            String written = definition.select(query);
            String guarded = TimeGuards.withWholeUnits(written);
            session.parseAhead(guarded, side);
            ConstantQuotients quotients = new ConstantQuotients(session, plain);
            JsonNode plan = quotients.plan(written, definition.body().line());
            if (!guarded.equals(written)) {
                plan = withNamesOf(
                        plan, quotients.plan(guarded, definition.body().line()));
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
        if (read.spec().published()
                && source.files().isEmpty()
                && !settings.histories().buildsClaims()) {
            // On the first night there is nothing to read. A misspelt name would look the same, and bill twice.
            for (String glob : read.spec().globs()) {
                if (!names.isOutputIn(glob)) {
                    throw new Refusal("nothing is published under " + Script.PUBLISHED + glob
                            + ", and this pipeline has no table of that name");
                }
            }
        }
        return read.replaceWith(Sql.identifier(tables.standIn(read.spec())));
    }
}
