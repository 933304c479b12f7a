package reckon.sql.dialect;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import reckon.plan.Lists;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.cast.WrittenCasts;
import reckon.sql.database.Session;
import reckon.sql.script.Definition;
import reckon.sql.script.GeneratedNames;
import reckon.sql.script.HidingMacros;
import reckon.sql.text.Fragment;
import reckon.sql.text.Token;
import tools.jackson.databind.JsonNode;

/**
 * Keeps the known faults of DuckDB out of a pipeline. It edits the text of statements, so planned statements, those that
 * run whole and the reference run all get the same.
 *
 * <p>A statement whose plan shows the form of a {@link Mend} is rewritten, with the macros that it calls, and bound again.
 * If the form is still there, or the new text does not bind, the statement is refused.
 */
public final class Mends {
    private final Session session;
    private final Function<Definition, JsonNode> planner;
    private final Consumer<Definition> definer;
    private final List<Mend> mends;
    private final Map<String, Definition> macros = new LinkedHashMap<>();

    /**
     * A statement, and the means to bind it with another text.
     *
     * @param texts its own, and those of the macros that it calls
     */
    record Query(Definition statement, List<Fragment> texts, Function<Definition, JsonNode> planner) {
        Optional<JsonNode> planWith(String text) {
            try {
                return Optional.of(planner.apply(statement.withBody(text)));
            } catch (Refusal _) {
                return Optional.empty();
            }
        }
    }

    /**
     * @param planner binds a statement in that session, or refuses it
     * @param definer defines a macro there, or defines it anew
     */
    public Mends(Session session, Function<Definition, JsonNode> planner, Consumer<Definition> definer) {
        this.session = session;
        this.planner = planner;
        this.definer = definer;
        this.mends = List.of(
                new GroupingKeys(),
                new DistinctFields(),
                new IntervalOrder(session, macros::containsKey),
                new ZonedNanoseconds(session),
                new MixedFormats(session),
                new OrderedOffsets(),
                new FiniteVariances(),
                new JsonInstants(session),
                new OffsetChanges(session),
                new ReleasedArguments());
    }

    /** The statement or macro without the forms of which DuckDB loses a part before it has a plan. A macro's columns keep their names from here on. */
    public Definition parsedWhole(Definition written) {
        Definition named = GeneratedNames.beforeBinding(written, session);
        Definition parsed = named.withEdits(LostClauses.in(named.body(), session));
        return parsed.withEdits(new OrderedMacros(session, macros, this::define).in(parsed));
    }

    public void define(Definition macro) {
        definer.accept(macro);
        macros.put(macro.key(), macro);
    }

    /** The statement as it must run, with the names of its plan's columns. */
    public Definition mended(Definition written, JsonNode writtenPlan) {
        Definition statement = written;
        List<JsonNode> nodes = Nodes.all(writtenPlan);
        List<Definition> called = calledBy(statement, macros);
        NestedIntervals.refuseTwins(nodes);
        for (Mend mend : mends) {
            Query query = new Query(statement, textsOf(statement, called), planner);
            if (mend.mayBeIn(query) && (mend.isAmong(nodes) || mend.hidesIn(query))) {
                try {
                    called.forEach(macro -> rewrite(macro, mend));
                    statement = withAliases(statement, writtenPlan);
                    statement =
                            statement.with(writtenPlan, mend.rewritten(new Query(statement, query.texts(), planner)));
                    nodes = Nodes.all(planner.apply(statement));
                } catch (Refusal _) {
                    throw new Refusal(mend.refusal());
                }
                if (mend.isAmong(nodes)) {
                    throw new Refusal(mend.refusal());
                }
                called = calledBy(statement, macros);
            }
        }
        boolean mayBeRenamed = !called.isEmpty() || ReleasedCalls.anyIn(statement.body());
        return HidingMacros.withWrittenNames(
                mayBeRenamed ? withAliases(statement, writtenPlan) : statement, writtenPlan);
    }

    /** @param statement as it will run, with its twins if {@link ReleasedCalls} has chosen any */
    public void requireNames(Definition statement, ReleasedCalls released) {
        Map<String, Definition> all = new LinkedHashMap<>(macros);
        all.putAll(released.twins());
        GeneratedNames.refuseLost(statement, calledBy(statement, all), session);
    }

    private Definition withAliases(Definition statement, JsonNode plan) {
        String text = GeneratedNames.asAliases(statement.body(), session);
        return text.equals(statement.body().text()) ? statement : statement.with(plan, text);
    }

    /** A macro's formulas also come by themselves, since a call after its AS would look like an alias. */
    private static List<Fragment> textsOf(Definition statement, List<Definition> called) {
        List<Fragment> texts = new ArrayList<>(Lists.map(Lists.join(List.of(statement), called), Definition::body));
        for (Definition macro : called) {
            var _ = WrittenCasts.editedMacro(macro.body().text(), formula -> {
                texts.add(Fragment.of(formula));
                return formula;
            });
        }
        return texts;
    }

    private void rewrite(Definition macro, Mend mend) {
        String text = WrittenCasts.editedMacro(macro.body().text(), body -> mend.rewritten(Fragment.of(body)));
        if (!Fragment.of(text).isSpeltAs(macro.body())) {
            define(macro.withBody(text));
        }
    }

    /** Also through other macros. */
    private static List<Definition> calledBy(Definition statement, Map<String, Definition> macros) {
        Map<String, Definition> called = new LinkedHashMap<>();
        List<Token> tokens = new ArrayList<>(statement.body().tokens());
        for (int index = 0; index < tokens.size() && !macros.isEmpty(); index++) {
            Definition macro = macros.get(tokens.get(index).name());
            if (macro != null && called.put(macro.key(), macro) == null) {
                tokens.addAll(macro.body().tokens());
            }
        }
        return List.copyOf(called.values());
    }
}
