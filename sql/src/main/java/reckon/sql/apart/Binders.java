package reckon.sql.apart;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import reckon.plan.Pipeline;
import reckon.plan.PlanningThread;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.UniqueIndex;
import reckon.plan.index.Histories;
import reckon.sql.bind.BindSettings;
import reckon.sql.bind.Binder;
import reckon.sql.bind.NamedSources;

/** Does what {@link Binder} does, in another process, and refuses a pipeline that takes too much there. Safe for any thread. */
public final class Binders {
    public static final Binders SHARED = new Binders(Allowance::of);

    private static final WarmProcesses PROCESSES = new WarmProcesses();

    private final Function<String, Allowance> allowances;

    Binders(Function<String, Allowance> allowances) {
        this.allowances = allowances;
    }

    public Pipeline bind(
            String fileName,
            String sql,
            BindSettings settings,
            Consumer<List<SourceSpec>> foresee,
            Function<SourceSpec, Source> sources) {
        var conversation = new Conversation(
                job(fileName, Word.Wanted.PIPELINE, sql, settings), settings.histories(), foresee, sources);
        return conversation.pipelineOf((Word.Bound) PlanningThread.call(() -> hold(conversation, true)));
    }

    /** See {@link Binder#indexOfVariables}. */
    public Optional<UniqueIndex> indexOfVariables(String sql, String index, BindSettings settings) {
        return Optional.ofNullable(((Word.BoundIndex) withoutFiles(index, Word.Wanted.INDEX, sql, settings)).index());
    }

    /** See {@link NamedSources}. */
    public List<SourceSpec> sourcesOf(String fileName, String sql, BindSettings settings) {
        return ((Word.Named) withoutFiles(fileName, Word.Wanted.SOURCES, sql, settings)).specs();
    }

    private Word withoutFiles(String name, Word.Wanted wanted, String sql, BindSettings settings) {
        var conversation = new Conversation(job(name, wanted, sql, settings), settings.histories(), _ -> {}, spec -> {
            throw new IllegalStateException("a job without files reads " + spec);
        });
        return PlanningThread.call(() -> hold(conversation, true));
    }

    private Word.Job job(String name, Word.Wanted wanted, String sql, BindSettings settings) {
        Histories histories = settings.histories();
        return new Word.Job(
                name,
                wanted,
                sql,
                settings.variables(),
                settings.admitted(),
                settings.timeZone(),
                histories.waivers(),
                histories.buildsClaims(),
                histories.isRepeat(),
                allowances.apply(sql));
    }

    /** @param mayRepeat if the process is paused, or ended from outside, as by a machine that is short of memory */
    private static Word hold(Conversation conversation, boolean mayRepeat) {
        // What has hit one process may have hit the idle ones too.
        BindingProcess process = mayRepeat ? PROCESSES.take() : PROCESSES.takeNew();
        AtomicBoolean isOurs = new AtomicBoolean(true);
        Runnable end = () -> {
            if (isOurs.getAndSet(false)) {
                PROCESSES.end(process);
            }
        };
        try {
            Word outcome = conversation.holdWith(process, end);
            if (isOurs.getAndSet(false)) {
                PROCESSES.giveBack(process);
            }
            return conversation.unlessFailed(outcome);
        } catch (IOException _) {
            PlanningThread.checkpoint();
            ReckonException failure = conversation.endedWith(process.end());
            if (!mayRepeat || !failure.kind().isTransient()) {
                throw failure;
            }
        } finally {
            end.run();
        }
        return hold(conversation, false);
    }
}
