package reckon.ledger;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import reckon.ledger.FormerLog.Entry;
import reckon.ledger.FormerVerdicts.Verdict;
import reckon.ledger.Run.State;
import reckon.plan.Retention;
import reckon.plan.night.Night;
import reckon.plan.published.Publication;
import reckon.plan.published.Receipt;

/**
 * What releases 0.1.0 to 0.4.0 did with a run's steps. It is frozen. It needs no rule for turns, since a leader executed
 * only runs whose turn had come.
 */
record FormerSteps(Book book, FormerRuns runs, FormerVerdicts verdicts) {
    Run queue(String id, FormerCommand.Admit admit, int rounds, int entries) {
        Run run = book.put(new Run(
                id,
                admit.key(),
                admit.digest(),
                admit.drawsNumbers(),
                admit.admittedAtMillis(),
                admit.deadlineMillis(),
                State.QUEUED,
                rounds,
                entries,
                Run.Result.NONE,
                admit.profile(),
                Retention.KEPT,
                Terms.NORMAL));
        book.plan(id, admit.plan(), admit.seen());
        return run;
    }

    void apply(FormerCommand.Step step, Entry entry, List<Entry> later) {
        Run run = book.runById(step.runId())
                .map(found -> book.put(found.plus(0, entry.parts())))
                .orElse(null);
        if (run == null || step.term() != entry.term()) {
            return;
        }
        switch (step) {
            case FormerCommand.Fail fail when isRemaking(run) -> failRemake(run, fail.error());
            case FormerCommand.Fail fail -> fail(run, fail.error(), fail.summary());
            case FormerCommand.Replan replan -> {
                if (run.state() == State.QUEUED) {
                    queue(run.id(), replan.admit(), run.rounds() + 1, run.logEntries());
                }
            }
            case FormerCommand.Agree agree ->
                executing(run, agree.execution()).ifPresent(running -> {
                    book.agree(
                            run.id(),
                            executionOf(run).judge(agree.items(), agree.lost()).accepted(),
                            agree.lost());
                    book.put(running.plus(1, 0));
                });
            case FormerCommand.Restart restart ->
                executing(run, restart.execution()).ifPresent(running -> {
                    book.begin(
                            run.id(), restart.execution() + 1, executionOf(run).series());
                    book.put(running.plus(1, 0));
                });
            case FormerCommand.Publish publish
            when isRemaking(run) -> executing(run, publish.execution()).ifPresent(_ -> remade(run, publish));
            case FormerCommand.Publish publish ->
                executing(run, publish.execution()).ifPresent(running -> publish(running, publish, entry, later));
            case FormerCommand.MakeAgain again ->
                book.execution(run.id())
                        .filter(last -> run.state() == State.COMMITTED && last.number() == again.execution())
                        .ifPresent(last -> {
                            book.begin(run.id(), last.number() + 1, last.series());
                            book.noteRemake(run.id(), Remake.UNDER_WAY);
                        });
        }
    }

    void fail(Run run, String error, String summary) {
        if (run.state().isUndecided()) {
            book.put(run.in(State.FAILED, Run.Result.failure(error, summary)));
        }
    }

    private Optional<Run> executing(Run run, int number) {
        if (run.state() == State.QUEUED) {
            book.begin(run.id(), 0, book.series());
            return executing(book.put(run.in(State.RUNNING, run.result())), number);
        }
        return Optional.of(run)
                .filter(_ -> (run.state() == State.RUNNING || isRemaking(run))
                        && executionOf(run).number() == number);
    }

    private void publish(Run run, FormerCommand.Publish publish, Entry entry, List<Entry> later) {
        SortedMap<String, Long> series = book.series();
        SortedMap<String, Receipt.Numbers> drawn = new TreeMap<>();
        boolean valid = runs.mayReplace(run.profile());
        for (var draw : publish.drawn().entrySet()) {
            String name = draw.getKey();
            long seen = publish.seriesSeen().getOrDefault(name, 0L);
            long count = draw.getValue();
            valid &= seen == series.getOrDefault(name, 0L)
                    && run.drawsNumbers()
                    && count >= 1
                    && count <= Long.MAX_VALUE - seen;
            drawn.put(name, new Receipt.Numbers(seen + 1, seen + count, !series.containsKey(name)));
        }
        if (!valid && !FormerVerdicts.reachedWarehouse(run, later)) {
            return;
        }
        Night night = publish.night();
        switch (verdicts.on(night == null ? run : run.billing(night), drawn, entry, later)) {
            case Verdict.Committed _ -> {
                verdicts.twins().noteCommit(run, entry);
                commit(night == null ? run : run.billing(night), drawn, publish);
            }
            case Verdict.Refused(String error) -> {
                book.note(new Refusal(
                        run.key(),
                        run.admittedAtMillis(),
                        Run.Result.failure(error, "").error()));
                fail(run, error, publish.summary());
            }
        }
    }

    private void commit(Run run, SortedMap<String, Receipt.Numbers> drawn, FormerCommand.Publish publish) {
        drawn.forEach((name, numbers) -> book.advanceSeries(name, numbers.last()));
        Run committed = run.in(
                State.COMMITTED, new Run.Result(Collections.unmodifiableSortedMap(drawn), publish.summary(), ""));
        book.awaitPublication(new Publication(
                committed.receipt(book.ledgerId(), book.appliedIndex(), book.series()), publish.files()));
        book.put(committed.plus(1, 1));
    }

    private void remade(Run run, FormerCommand.Publish publish) {
        SortedMap<String, Long> counts = new TreeMap<>();
        run.result().drawn().forEach((name, numbers) -> counts.put(name, numbers.count()));
        if (!counts.equals(publish.drawn())) {
            failRemake(run, "It drew %s, and was committed with %s".formatted(publish.drawn(), counts));
            return;
        }
        book.unpublished().stream()
                .filter(lost -> lost.receipt().runId().equals(run.id()))
                .forEach(lost -> book.awaitPublication(new Publication(lost.receipt(), publish.files())));
        book.noteRemake(run.id(), null);
    }

    private void failRemake(Run run, String error) {
        book.noteRemake(run.id(), new Remake(Run.Result.failure(error, "").error()));
    }

    private boolean isRemaking(Run run) {
        return book.remake(run.id()).equals(Optional.of(Remake.UNDER_WAY));
    }

    private Execution executionOf(Run run) {
        return book.execution(run.id()).orElseThrow();
    }
}
