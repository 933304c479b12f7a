package reckon.sql.apart;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.PlanningThread;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.index.Histories;
import reckon.sql.Refusal;

/** The parent's part in one job. Used by one thread. */
final class Conversation {
    private final Word.Job job;
    private final Histories histories;
    private final Consumer<List<SourceSpec>> foresee;
    private final Function<SourceSpec, Source> sources;
    private final List<Source> pinned = new ArrayList<>();
    private final List<ReckonException> failures = new ArrayList<>();
    private int line = 1;

    Conversation(
            Word.Job job,
            Histories histories,
            Consumer<List<SourceSpec>> foresee,
            Function<SourceSpec, Source> sources) {
        this.job = job;
        this.histories = histories;
        this.foresee = foresee;
        this.sources = sources;
    }

    /** Returns the outcome, after which the process is free. */
    Word holdWith(BindingProcess process, Runnable whenAbandoned) throws IOException {
        pinned.clear();
        process.say(job);
        while (true) {
            // An answer may have replaced it with a query's.
            PlanningThread.whenAbandoned(whenAbandoned);
            switch (process.listen()) {
                case Word.Reached reached -> line = reached.line();
                case Word.Foresee asked ->
                    process.say(answer(() -> {
                        foresee.accept(asked.specs());
                        return new Word.Foreseen();
                    }));
                case Word.Pin asked ->
                    process.say(answer(() -> {
                        pinned.add(sources.apply(asked.spec()));
                        return new Word.Pinned(pinned.getLast());
                    }));
                case Word.Recall asked ->
                    process.say(
                            answer(() -> new Word.Recalled(histories.byName().apply(asked.index()))));
                case Word outcome -> {
                    return outcome;
                }
            }
        }
    }

    private Word answer(Supplier<Word> work) {
        try {
            return work.get();
        } catch (Refusal e) {
            failures.add(new ReckonException(ReckonException.Kind.USAGE, String.valueOf(e.getMessage())));
        } catch (ReckonException e) {
            failures.add(e);
        }
        return new Word.Failed(failures.getLast().kind(), failures.getLast().getMessage(), failures.size() - 1);
    }

    Word unlessFailed(Word outcome) {
        if (outcome instanceof Word.Failed failed) {
            ReckonException cause = failed.cause() < 0 ? null : failures.get(failed.cause());
            throw cause != null && cause.getMessage().equals(failed.message())
                    ? cause
                    : new ReckonException(failed.kind(), failed.message(), cause);
        }
        if (outcome instanceof Word.Crashed crashed) {
            throw new IllegalStateException(
                    crashed.trace().lines().findFirst().orElse(""), new IllegalStateException(crashed.trace()));
        }
        return outcome;
    }

    Pipeline pipelineOf(Word.Bound bound) {
        return bound.pipeline().withSources(Lists.map(bound.sources(), pinned::get));
    }

    /** What it means that the process has ended with this status. */
    ReckonException endedWith(int status) {
        Allowance most = job.allowance();
        return switch (status) {
            case Watchdog.OUT_OF_MEMORY -> tooLarge("binding it takes over " + (most.memoryBytes() >> 20) + " MiB");
            case Watchdog.OUT_OF_TIME ->
                tooLarge("binding it takes over " + most.statementSeconds() + " s of processor time");
            case Watchdog.RESULT_TOO_LARGE ->
                new ReckonException(
                        ReckonException.Kind.USAGE,
                        ("%s: the pipeline grows too large when its macros, aliases and grouping sets are written out:"
                                        + " its plan has over %d MiB; split it into several")
                                .formatted(job.name(), most.resultBytes() >> 20));
            case ChildJvm.ABORTED, ChildJvm.SEGMENTATION_FAULT ->
                new Refusal("DuckDB crashes as it binds this statement or one near it; write it in another form")
                        .in(job.name(), line);
            default ->
                new ReckonException(
                        ReckonException.Kind.TRANSIENT, "the process that binds pipelines ended with status " + status);
        };
    }

    /** Later statements are parsed ahead, and earlier ones checked, on other threads. */
    private ReckonException tooLarge(String measure) {
        return new Refusal(
                        "this statement, or another that is read meanwhile, grows too large when its macros, aliases,"
                                + " stars and constants are written out: " + measure
                                + "; compute a part of it in an earlier view")
                .in(job.name(), line);
    }
}
