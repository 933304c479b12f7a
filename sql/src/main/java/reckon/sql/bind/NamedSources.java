package reckon.sql.bind;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import reckon.plan.Lists;
import reckon.plan.PlanningThread;
import reckon.plan.SourceSpec;
import reckon.sql.Refusal;
import reckon.sql.database.Session;
import reckon.sql.database.SideSessions;
import reckon.sql.script.Definition;
import reckon.sql.script.HidingMacros;
import reckon.sql.script.Script;

/** Finds all sources of a pipeline without the columns of any. Their arguments are constants, which need only macros. */
public final class NamedSources {
    private NamedSources() {}

    /** @param reached is told the line of each statement as its turn comes */
    public static List<SourceSpec> in(String fileName, String sql, BindSettings settings, IntConsumer reached) {
        return PlanningThread.call(() -> {
            try (SideSessions side = new SideSessions(settings.timeZone())) {
                List<Definition> definitions = HidingMacros.renamed(Script.parse(sql));
                return Session.withEmptyDatabase(
                        settings.timeZone(),
                        plain -> plain.withStrictDatabase(settings.timeZone(), session -> {
                            var binder = new StatementBinder(
                                    session,
                                    plain,
                                    settings,
                                    _ -> {
                                        throw new Refusal("it reads a file");
                                    },
                                    definitions,
                                    side,
                                    _ -> {},
                                    false);
                            List<SourceSpec> specs = new ArrayList<>();
                            for (Definition definition : definitions) {
                                reached.accept(definition.line());
                                specs.addAll(readBy(definition, session, settings, fileName));
                                defineIfMacro(definition, binder);
                            }
                            return Lists.distinct(specs);
                        }));
            } catch (Refusal refusal) {
                throw refusal.in(fileName, 1);
            }
        });
    }

    private static List<SourceSpec> readBy(
            Definition definition, Session session, BindSettings settings, String fileName) {
        if (definition.kind() == Definition.Kind.INDEX) {
            return List.of();
        }
        try {
            Restrictions.checkText(definition.body(), settings.variables());
            return Lists.map(new FileReads(session).in(definition), FileReads.FileRead::spec);
        } catch (Refusal refusal) {
            throw refusal.in(fileName, definition.line());
        }
    }

    private static void defineIfMacro(Definition definition, StatementBinder binder) {
        try {
            if (definition.kind() == Definition.Kind.MACRO) {
                binder.bind(definition);
            }
        } catch (Refusal _) {
            // It reads rows, so no constant can use it. Or it is wrong, and a path that uses it is refused.
        }
    }
}
