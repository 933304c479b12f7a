package reckon.sql.reference;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.SourceSpec;
import reckon.plan.index.Histories;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.bind.Checks;
import reckon.sql.bind.ErrorCalls;
import reckon.sql.bind.FileReads;
import reckon.sql.cast.CastTrial;
import reckon.sql.cast.ComparedTexts;
import reckon.sql.cast.CutConstants;
import reckon.sql.cast.HiddenCasts;
import reckon.sql.cast.NestedTimes;
import reckon.sql.cast.WrittenCasts;
import reckon.sql.database.Session;
import reckon.sql.database.StrictCasts;
import reckon.sql.database.Types;
import reckon.sql.dialect.Mends;
import reckon.sql.dialect.PlannedOnly;
import reckon.sql.dialect.ReleasedCalls;
import reckon.sql.index.IndexStatement;
import reckon.sql.lower.AsOfJoin;
import reckon.sql.lower.ConstantQuotients;
import reckon.sql.lower.Context;
import reckon.sql.lower.MacroDefaults;
import reckon.sql.lower.MarkedCasts;
import reckon.sql.script.Definition;
import reckon.sql.script.GeneratedNames;
import reckon.sql.text.Fragment;
import tools.jackson.databind.JsonNode;

/**
 * Executes the statements of the reference run, and keeps DuckDB's known faults out of them. DuckDB shows the plan only
 * of a query that reads no file, so each statement is first bound over empty tables, in a session of its own.
 */
final class ReferenceStatements {
    private final Session session;
    private final Session empty;
    private final Function<SourceSpec, String> reads;
    private final HiddenCasts casts;
    private final ComparedTexts compared;

    private final Checks checks = new Checks();
    private Optional<Definition> verdictSoFar = Optional.empty();

    /** The SQL that reads the files of each stand-in, also of those in macros. */
    private final Map<String, String> standIns = new HashMap<>();

    private final Mends mends;
    private final ExactStatements exact;
    private final ReleasedCalls releasedCalls = new ReleasedCalls();

    /**
     * @param empty has the empty tables, and {@link StrictCasts}
     * @param reads gives the SQL that reads a source
     */
    ReferenceStatements(
            Session session,
            Session empty,
            Function<SourceSpec, String> reads,
            BooleanSupplier guessesIntegers,
            boolean bills) {
        this.session = session;
        this.empty = empty;
        this.reads = reads;
        this.exact = new ExactStatements(session, bills);
        this.casts = new HiddenCasts(empty);
        this.compared = new ComparedTexts(empty, Context.forConstants(session), guessesIntegers);

        this.mends = new Mends(
                empty,
                statement -> empty.plan(statement.select(overEmpty(statement)), 0),
                macro -> releasedCalls.defineWithTwin(macro, this::defineMacro));
    }

    /** @param once whether a view is computed once, as a table */
    void execute(Definition written, boolean once) {
        Definition definition = mends.parsedWhole(written);
        if (definition.kind() != Definition.Kind.MACRO) {
            String query = definition.select(overEmpty(definition));
            Optional<JsonNode> plan = plan(query);
            boolean countsRows = plan.map(bound -> checks.failsOnRows(definition, bound))
                    .orElse(definition.kind() == Definition.Kind.CHECK);
            plan.ifPresent(bound ->
                    ErrorCalls.refuseDropped(bound, empty.syntaxTree(query, 0), compared.macros(), countsRows));
            if (countsRows) {
                executeAsWritten(
                        checks.report(definition, plan.filter(ErrorCalls::anyIn).isPresent()), once);
                verdictSoFar = checks.verdict();
                return;
            }
        }
        executeAsWritten(definition, once);
    }

    /** Fails if a check has found rows. */
    void judgeChecks(String fileName) {
        verdictSoFar.ifPresent(verdict -> {
            try {
                StrictCasts.during(session, () -> {
                    executeAsWritten(verdict, true);
                    return verdict;
                });
            } catch (Refusal found) {
                String error = String.valueOf(found.getMessage());
                String report = Checks.findingsIn(error)
                        .map(ReckonException::getMessage)
                        .orElse(error);
                throw new ReckonException(ReckonException.Kind.DATA, fileName + ": " + report, found);
            }
        });
    }

    /** Even constant keys are compared in SQL, and none are stored. */
    void checkIndex(Definition index, Histories histories) {
        ReferenceTable table = new ReferenceTable(session, index.indexedTable());
        IndexStatement.of(index, table.columns(), histories).check(false).forEach(check -> execute(check, true));
    }

    private String overEmpty(Definition definition) {
        List<FileReads.FileRead> files = new FileReads(session).in(definition);
        return definition.body().text(Lists.map(files, file -> file.replaceWith(standIn(file, definition))));
    }

    private void defineMacro(Definition macro) {
        String text = WrittenCasts.guardedMacro(session, overEmpty(macro));
        session.execute(macro.createMacro(overFiles(text, macro)));
        casts.createMacro(macro, text);
        new MacroDefaults(new ConstantQuotients(empty, session)).refuseEndlessQuotients(macro.body());
        compared.define(macro, macro.createMacro(text));
    }

    private void executeAsWritten(Definition written, boolean once) {
        if (written.kind() == Definition.Kind.MACRO) {
            mends.define(written);
            return;
        }
        Optional<JsonNode> writtenPlan = plan(written.select(overEmpty(written)));
        Definition mended = writtenPlan.map(plan -> mends.mended(written, plan)).orElse(written);
        Definition definition = (mended.equals(written) ? writtenPlan : plan(mended.select(overEmpty(mended))))
                .map(plan -> releasedCalls.rewritten(
                        mended, plan, form -> plan(form.select(overEmpty(form))).isPresent()))
                .orElse(mended);
        mends.requireNames(definition, releasedCalls);
        String overEmpty = overEmpty(definition);
        String query = GeneratedNames.asAliases(Fragment.of(definition.select(overEmpty)), session);
        String asWritten = query;
        Optional<JsonNode> plan = plan(query).map(_ -> new ConstantQuotients(empty, session).plan(asWritten, 0));
        if (plan.isPresent()) {
            boolean guardsTimes = check(plan.get(), query);
            query = exact.queryFor(definition, plan.get(), table -> standIns.getOrDefault(table, table))
                    .orElseGet(() -> withGuards(definition, asWritten, plan.get(), guardsTimes, once));
        }
        query = overFiles(query, definition);

        String name = Sql.identifier(definition.name());
        String stored =
                definition.kind() == Definition.Kind.TABLE ? name : Sql.identifier(definition.name() + " as stored");
        String kind = switch (definition.kind()) {
            case TABLE -> "TABLE ";
            case VIEW -> once ? "TEMP TABLE " : "VIEW ";
            case TEMP_TABLE, CHECK, MACRO, INDEX -> "TEMP TABLE ";
        };
        boolean replaces = definition.replaces() || definition.kind() == Definition.Kind.CHECK;
        String create = "CREATE " + (replaces ? "OR REPLACE " : "");
        if (kind.equals("VIEW ")) {
            session.execute(create + kind + name + " AS " + query);
        } else {
            session.execute(create + kind + stored + " AS " + query);
            plan.filter(_ -> kind.startsWith("TEMP")).ifPresent(bound -> keepBareNulls(stored, bound, session));
            String place = kind.startsWith("TEMP") ? "temp.main." : "memory.main.";
            session.execute(create + "TEMP VIEW " + name + " AS FROM " + withoutStatistics(place + stored));
        }
        empty.execute("CREATE OR REPLACE TEMP TABLE " + name + " AS " + definition.select(overEmpty) + " LIMIT 0");
        if (kind.startsWith("TEMP")) {
            plan.ifPresent(bound -> keepBareNulls(name, bound, empty));
        }
    }

    /**
     * A scan skips the rows for which a filter is false at both of their bounds, though a file's bounds leave NaN out and not
     * every function that DuckDB takes for monotone is. No setting stops that, but it knows no bounds of a TRY.
     */
    private static String withoutStatistics(String rows) {
        return "(SELECT TRY(COLUMNS(*)) FROM " + rows + ")";
    }

    private String withGuards(Definition definition, String written, JsonNode plan, boolean guardsTimes, boolean once) {
        String query = written;
        if (!guardsTimes) {
            query = ifItBinds(NestedTimes.inCasts(session, query, plan), query);
            query = ifItBinds(NestedTimes.inJson(session, query), query);
            NestedTimes.requireGuarded(empty.plan(query, 0), Context.forConstants(session), false);
        }
        Optional<String> guarded = MarkedCasts.anyMarkedIn(plan) ? compared.withGuards(query) : Optional.of(query);
        if ((!guardsTimes || guarded.isEmpty()) && (once || definition.kind() != Definition.Kind.VIEW)) {
            CastTrial.run(session, plan, table -> overFiles(table, definition));
        }
        query = guarded.orElse(query);
        query = WrittenCasts.withAllDigits(session, query, plan);
        return WrittenCasts.named(WrittenCasts.guarded(session, query, 0), plan);
    }

    /** CREATE TABLE AS makes an INTEGER of a bare NULL, which in a run still goes with any type. */
    private static void keepBareNulls(String table, JsonNode plan, Session session) {
        for (JsonNode column : Nodes.list(plan, "expressions")) {
            if (Types.idsIn(column).contains("NULL")) {
                String change = "ALTER TABLE " + table + " ALTER " + Sql.identifier(Nodes.text(column, "alias"))
                        + " TYPE " + Types.spelling(Types.declared(column));
                session.execute(change);
            }
        }
    }

    private String ifItBinds(String edited, String query) {
        return plan(edited).isPresent() ? edited : query;
    }

    /** The inverse of {@link #overEmpty}. It goes by tokens, since the name of a column may quote a stand-in. */
    private String overFiles(String sql, Definition definition) {
        Map<String, String> files = new HashMap<>();
        for (FileReads.FileRead file : new FileReads(session).in(definition)) {
            files.put(standInName(file, definition), withoutStatistics(reads.apply(file.spec())));
        }
        Fragment text = Fragment.of(sql);
        List<Fragment.Edit> edits = new ArrayList<>();
        for (int index = 0; index < text.size(); index++) {
            String read = files.get(Sql.identifier(text.at(index).name()));
            if (read != null) {
                edits.add(new Fragment.Edit(index, index, read));
            }
        }
        return edits.isEmpty() ? sql : text.text(edits);
    }

    private String standIn(FileReads.FileRead file, Definition definition) {
        String name = standInName(file, definition);
        standIns.put(name, reads.apply(file.spec()));
        String rows = "FROM " + reads.apply(file.spec()) + " LIMIT 0";
        empty.execute("CREATE OR REPLACE TEMP TABLE " + name + " AS " + rows);
        if (rows.contains(Types.UNTYPED_NULL.sql())) {
            plan(rows).ifPresent(bound -> keepBareNulls(name, bound, empty));
        }
        return name;
    }

    private static String standInName(FileReads.FileRead file, Definition definition) {
        return Sql.identifier(
                "reckon files at " + definition.body().at(file.first()).start());
    }

    /** Without a plan the statement runs as it is, and says itself what is wrong with it. */
    private Optional<JsonNode> plan(String query) {
        try {
            return Optional.of(empty.plan(query, 0));
        } catch (Refusal _) {
            return Optional.empty();
        }
    }

    /** @return whether each cast of a text to a date or time has a guard where it is written */
    private boolean check(JsonNode plan, String query) {
        if (Nodes.all(plan).stream().anyMatch(AsOfJoin::keepsRightRows)) {
            throw new Refusal(
                    "DuckDB loses rows of an ASOF RIGHT or FULL JOIN; for the reference run, " + AsOfJoin.ADVICE);
        }
        PlannedOnly.formIn(plan, Context.forConstants(session)).ifPresent(form -> {
            throw new ReckonException(
                    ReckonException.Kind.USAGE, "DuckDB alone would be wrong, so the reference run refuses " + form);
        });
        CutConstants.check(plan);
        compared.guard(plan, query);
        String guarded = WrittenCasts.guarded(empty, query, 0);
        StrictCasts.requireNoPartialConstant(empty, guarded, false);
        casts.check(guarded);

        return WrittenCasts.check(
                guarded.equals(query) ? plan : empty.plan(guarded, 0), Context.forConstants(session), session);
    }
}
