package reckon.sql.bind;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.PlanningThread;
import reckon.plan.ReckonException;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.UniqueIndex;
import reckon.sql.Refusal;
import reckon.sql.database.Session;
import reckon.sql.database.SideSessions;
import reckon.sql.index.ClaimedKeys;
import reckon.sql.index.KeyOrigins;
import reckon.sql.lower.Clock;
import reckon.sql.script.Definition;
import reckon.sql.script.HidingMacros;
import reckon.sql.script.Script;
import reckon.sql.text.Calls;
import reckon.sql.text.Fragment;

/**
 * Turns a pipeline file into a typed plan. DuckDB parses and binds; it sees no file and no row. Nothing limits what that
 * takes, so a node binds its users' SQL through {@link reckon.sql.apart.Binders}.
 */
public final class Binder {

    private Binder() {}

    /**
     * @param sources pins the files of a source. It is called once for each distinct one, on another thread, while this
     *     call waits.
     * @throws ReckonException that names the file, the line and the cause
     */
    public static Pipeline bind(
            String fileName, String sql, BindSettings settings, Function<SourceSpec, Source> sources) {
        return bind(fileName, sql, settings, _ -> {}, sources);
    }

    /** @param foresee is told first of the sources that are known without binding, which most are */
    public static Pipeline bind(
            String fileName,
            String sql,
            BindSettings settings,
            Consumer<List<SourceSpec>> foresee,
            Function<SourceSpec, Source> sources) {
        return bind(fileName, sql, settings, foresee, sources, _ -> {});
    }

    /** @param reached is told the line of each statement as its turn comes */
    public static Pipeline bind(
            String fileName,
            String sql,
            BindSettings settings,
            Consumer<List<SourceSpec>> foresee,
            Function<SourceSpec, Source> sources,
            IntConsumer reached) {
        return PlanningThread.call(
                () -> bindHere(fileName, () -> Script.parse(sql), settings, reached, foresee, sources));
    }

    /**
     * Binds one index with constant keys again, for other variables. Empty if it reads none, one that is not set, or one
     * that gives no key.
     */
    public static Optional<UniqueIndex> indexOfVariables(String sql, String index, BindSettings settings) {
        List<Definition> needed = new ArrayList<>(neededBy(index, Script.parse(sql)));
        // The part may have no output of its own, which a pipeline needs.
        needed.add(Definition.check(Fragment.of("SELECT 1")));
        try {
            Pipeline part = PlanningThread.call(() -> bindHere(index, () -> needed, settings, _ -> {}, _ -> {}, _ -> {
                throw new Refusal("it reads a file");
            }));
            return part.indexes().stream()
                    .findFirst()
                    .filter(found -> found.constantKeys() != null
                            && Definition.mentionedIn(needed).contains("getvariable"));
        } catch (ReckonException e) {
            if (e.kind() != ReckonException.Kind.USAGE && e.kind() != ReckonException.Kind.DATA) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private static List<Definition> neededBy(String index, List<Definition> pipeline) {
        List<Definition> needed = new ArrayList<>();
        Set<String> mentioned = new HashSet<>();
        for (Definition definition : pipeline.reversed()) {
            if (definition.kind() == Definition.Kind.INDEX
                    ? definition.key().equals(index)
                    : mentioned.contains(definition.key())) {
                needed.addFirst(definition);
                mentioned.addAll(Definition.mentionedIn(List.of(definition)));
            }
        }
        return needed;
    }

    private static Pipeline bindHere(
            String fileName,
            Supplier<List<Definition>> script,
            BindSettings settings,
            IntConsumer reached,
            Consumer<List<SourceSpec>> foresee,
            Function<SourceSpec, Source> sources) {
        try {
            List<Definition> written = HidingMacros.renamed(script.get());
            List<Definition> definitions = ClaimedKeys.expand(written, settings.histories());
            Map<SourceSpec, Source> known = new HashMap<>();
            Attempt attempt = new Attempt(
                    fileName,
                    definitions,
                    ClaimedKeys.namesIn(written),
                    settings,
                    reached,
                    spec -> known.computeIfAbsent(spec, sources));
            try (SideSessions side = new SideSessions(settings.timeZone())) {
                return Session.withEmptyDatabase(settings.timeZone(), plain -> {
                    Pipeline bound = attempt.bindOnceOrTwice(plain, side, foresee);
                    attempt.refuseKeysOfTheInstant(plain, side);
                    return bound;
                });
            }
        } catch (Refusal refusal) {
            throw refusal.in(fileName, 1);
        }
    }

    private record Attempt(
            String fileName,
            List<Definition> definitions,
            List<String> claimed,
            BindSettings settings,
            IntConsumer reached,
            Function<SourceSpec, Source> sources) {
        /** The second time, each statement waits to hear whether it can be taken apart. */
        Pipeline bindOnceOrTwice(Session plain, SideSessions side, Consumer<List<SourceSpec>> foresee) {
            LateRebinding late = new LateRebinding(side);
            Supplier<Pipeline> first;
            try {
                Pipeline bound = bindAll(plain, side, foresee, late::begin);
                first = () -> bound;
            } catch (Refusal | ReckonException e) {
                first = () -> {
                    throw e;
                };
            }
            return late.allBind(
                            plain, () -> reached.accept(definitions.getLast().line()))
                    ? first.get()
                    : bindAll(plain, side, _ -> {}, rel -> Rebinding.bind(plain, rel));
        }

        /**
         * DuckDB computes constants and a table function's arguments as it binds, so the plan does not show where they were
         * drawn. The statements that the keys rest on are bound again, with a mark in place of each such value.
         */
        void refuseKeysOfTheInstant(Session plain, SideSessions side) {
            List<Definition> needed = definitions.stream()
                    .filter(index -> index.kind() == Definition.Kind.INDEX)
                    .map(index -> neededBy(index.key(), definitions))
                    .filter(part -> part.stream().anyMatch(each -> Clock.isMentioned(each.body()))
                            || !Collections.disjoint(Definition.mentionedIn(part), Calls.CHOICES))
                    .flatMap(List::stream)
                    .toList();
            if (needed.isEmpty() || settings.histories().isRepeat()) {
                return;
            }
            plain.withStrictDatabase(settings.timeZone(), session -> {
                StatementBinder binder =
                        new StatementBinder(session, plain, settings, sources, definitions, side, _ -> {}, true);
                for (Definition definition : Lists.filter(definitions, needed::contains)) {
                    bind(
                            definition.kind() == Definition.Kind.INDEX
                                    ? binder::refuseMarkedKeys
                                    : statement -> bindMarked(binder, statement),
                            definition,
                            fileName,
                            reached);
                }
                return binder;
            });
        }

        private static void bindMarked(StatementBinder binder, Definition statement) {
            try {
                binder.bind(statement.withEdits(Clock.unqualified(statement.body(), Calls.CHOICES)));
            } catch (Refusal _) {
                throw new Refusal(
                        "an indexed table is computed from a constant that has the instant of the run, random or"
                                + " uuid, such as a table function's argument or a macro's default, so a second bill could have another key. "
                                + KeyOrigins.FOR_A_PERIOD
                                + ". If it only chooses rows, write it in the WHERE clause itself");
            }
        }

        private Pipeline bindAll(
                Session plain, SideSessions side, Consumer<List<SourceSpec>> foresee, Consumer<Rel> rebinding) {
            return plain.withStrictDatabase(settings.timeZone(), session -> {
                StatementBinder binder =
                        new StatementBinder(session, plain, settings, sources, definitions, side, rebinding, false);
                LookAhead ahead = new LookAhead(session, definitions, settings.variables());
                foresee.accept(ahead.sources());
                ahead.parse(side);
                definitions.forEach(definition -> bind(
                        binder::bind,
                        definition.withEdits(Clock.unqualified(definition.body(), Set.of())),
                        fileName,
                        reached));
                return binder.pipeline(claimed);
            });
        }
    }

    private static void bind(Consumer<Definition> binder, Definition definition, String fileName, IntConsumer reached) {
        reached.accept(definition.line());
        PlanningThread.checkpoint();
        try {
            binder.accept(definition);
        } catch (Refusal refusal) {
            throw refusal.in(fileName, definition.line());
        } catch (ReckonException e) {
            throw new ReckonException(e.kind(), fileName + ":" + definition.line() + ": " + e.getMessage(), e);
        }
    }
}
