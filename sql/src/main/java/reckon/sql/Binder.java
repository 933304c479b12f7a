package reckon.sql;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import reckon.plan.Pipeline;
import reckon.plan.PlanningThread;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.SourceSpec;

/** Turns a pipeline file into a typed plan. DuckDB parses and binds; it sees no file and no row. */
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
        return PlanningThread.call(() -> bindHere(fileName, sql, settings, foresee, sources));
    }

    private static Pipeline bindHere(
            String fileName,
            String sql,
            BindSettings settings,
            Consumer<List<SourceSpec>> foresee,
            Function<SourceSpec, Source> sources) {
        try {
            List<Definition> written = Script.parse(sql);
            List<Definition> definitions = ClaimedKeys.expand(written, settings.histories());
            return Session.withEmptyDatabase(
                    settings.timeZone(),
                    plain -> plain.withStrictDatabase(settings.timeZone(), session -> {
                        StatementBinder binder = new StatementBinder(session, plain, settings, sources, definitions);
                        foresee.accept(definitions.stream()
                                .flatMap(binder::evidentSources)
                                .toList());
                        definitions.forEach(definition -> bind(binder, definition, fileName));
                        return binder.pipeline(ClaimedKeys.namesIn(written));
                    }));
        } catch (Refusal refusal) {
            throw refusal.in(fileName, 1);
        }
    }

    private static void bind(StatementBinder binder, Definition definition, String fileName) {
        PlanningThread.checkpoint();
        try {
            binder.bind(definition);
        } catch (Refusal refusal) {
            throw refusal.in(fileName, definition.line());
        } catch (ReckonException e) {
            throw new ReckonException(e.kind(), fileName + ":" + definition.line() + ": " + e.getMessage(), e);
        }
    }
}
