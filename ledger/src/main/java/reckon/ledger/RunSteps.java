package reckon.ledger;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import reckon.ledger.Reply.Reason;
import reckon.ledger.Reply.Refused;
import reckon.ledger.Run.State;
import reckon.plan.Trials;
import reckon.plan.index.Violation;
import reckon.plan.published.Publication;
import reckon.plan.published.Receipt;
import reckon.plan.published.RunProfile;

/** The rules for a run between its admission and its end. */
final class RunSteps {
    private final Book book;
    private final Admissions admissions;
    private final Unpublished unpublished;

    RunSteps(Book book, Admissions admissions, Unpublished unpublished) {
        this.unpublished = unpublished;
        this.book = book;
        this.admissions = admissions;
    }

    Reply apply(Command.Step step, long entryTerm, int entries) {
        Run found = book.runById(step.runId()).orElse(null);
        if (found == null) {
            return new Refused(Reason.NO_SUCH_RUN, "There is no run " + step.runId());
        }
        Run run = book.put(found.plus(0, entries));
        if (step instanceof Command.Publish publish
                && run.state().isCommitted()
                && unlessExecuting(run, publish.execution()) != null) {
            return new Reply.Changed(run);
        }
        if (step.term() != entryTerm) {
            return new Refused(
                    Reason.STALE_TERM, "Decided in term %d, but logged in term %d".formatted(step.term(), entryTerm));
        }
        return switch (step) {
            case Command.Fail fail
            when isOutdated(fail) ->
                new Refused(
                        Reason.STALE_EXECUTION,
                        "Run '%s' has left execution %d".formatted(run.key(), fail.execution()));
            case Command.Fail fail when isRemaking(run) -> unpublished.failRemake(run, fail.error());
            case Command.Fail fail
            when Violation.isReportedBy(fail.error()) -> turnAway(run, fail.error(), fail.summary());
            case Command.Fail fail -> fail(run, fail.error(), fail.summary());
            case Command.TurnAway away -> turnAway(run, away.error(), "");
            case Command.Replan replan
            when isRemaking(run) -> unpublished.replan(run, replan.admit().plan());
            case Command.Replan replan -> admissions.replan(run, replan.admit());
            case Command.StandStill still -> standStill(run, still.sinceMillis());
            case Command.Agree agree -> agree(run, agree);
            case Command.Restart restart -> restart(run, restart.execution(), null);
            case Command.Revise revise -> revise(run, revise);
            case Command.Publish publish when isRemaking(run) -> unpublished.remade(run, publish);
            case Command.Publish publish -> publish(run, publish);
            case Command.EndTrial end -> endTrial(run, end);
            case Command.KeepFindings keep -> keepFindings(run, keep.nowMillis());
            case Command.MakeAgain again -> unpublished.remake(run, again.execution());
        };
    }

    Reply fail(Run run, String error, String summary) {
        if (run.state().isCommitted()) {
            return new Refused(Reason.ALREADY_COMMITTED, "Run '" + run.key() + "' is already committed");
        }
        if (!run.state().isUndecided()) {
            return new Reply.Changed(run);
        }
        return new Reply.Changed(book.fail(run, Run.Result.failure(error, summary)));
    }

    private Reply turnAway(Run run, String error, String summary) {
        if (!run.state().isUndecided()) {
            return fail(run, error, summary);
        }
        return new Reply.Changed(book.turnAway(run, error, summary));
    }

    private Reply standStill(Run run, long sinceMillis) {
        if (run.state().isUndecided()) {
            book.noteStandstill(run.id(), sinceMillis);
        }
        return new Reply.Changed(run);
    }

    private Reply agree(Run run, Command.Agree agree) {
        Refused refused = unlessExecuting(run, agree.execution());
        if (refused != null) {
            return refused;
        }
        Execution.Judged judged = executionOf(run).judge(agree.items(), agree.lost());
        book.agree(run.id(), judged.accepted(), agree.lost());
        book.put(run.plus(1, 0));
        return new Reply.Verdicts(judged.verdicts());
    }

    private Reply restart(Run run, int number, byte @Nullable [] plan) {
        if (unlessExecuting(run, number + 1) == null) {
            return new Reply.Changed(run);
        }
        Refused refused = unlessExecuting(run, number);
        if (refused != null) {
            return refused;
        }
        Execution last = executionOf(run);
        if (plan != null) {
            book.plan(run.id(), plan, last.seen());
        }
        book.begin(run.id(), number + 1, last.series());
        return new Reply.Changed(book.put(run.plus(1, 0)));
    }

    private Reply revise(Run run, Command.Revise revise) {
        if (run.state().isCommitted()) {
            return new Refused(Reason.ALREADY_COMMITTED, "Run '" + run.key() + "' is already committed");
        }
        return restart(run, revise.execution(), revise.plan());
    }

    private Reply publish(Run run, Command.Publish publish) {
        Refused refused = unlessExecuting(run, publish.execution());
        if (refused != null) {
            return refused;
        }
        if (run.isTrial()) {
            return new Refused(Reason.INVALID, "A trial cannot be published");
        }
        Optional<Refused> overtaken = admissions
                .unlessReplaceable(run.key(), run.profile())
                .or(() -> book.unlessReached(run.terms().lastSeen()))
                .or(() -> new ProjectRules(book)
                        .unlessOwn(run.profile().project(), publish.drawn().keySet()));
        if (overtaken.isPresent()) {
            turnAway(run, overtaken.get().message(), publish.summary());
            return overtaken.get();
        }
        // Runs number side by side if their plans show that their series cannot meet. This does not rest on that.
        SortedMap<String, Receipt.Numbers> drawn = new TreeMap<>();
        for (Map.Entry<String, Long> draw : publish.drawn().entrySet()) {
            String name = draw.getKey();
            long count = draw.getValue();
            Optional<Long> end = book.committedEndOf(name);
            long last = end.orElse(0L);
            long seen = publish.seriesSeen().getOrDefault(name, 0L);
            if (seen != last) {
                return new Refused(Reason.SERIES_MOVED, "Series '%s' moved from %d to %d".formatted(name, seen, last));
            }
            if (!run.drawsNumbers() || count < 1 || count > Long.MAX_VALUE - last) {
                return new Refused(
                        Reason.INVALID,
                        "Run '%s' cannot draw %d numbers of series '%s'".formatted(run.key(), count, name));
            }
            drawn.put(name, new Receipt.Numbers(last + 1, last + count, end.isEmpty()));
        }
        RunProfile profile = run.profile()
                .writtenAs(publish.files())
                .inTurn(book.publishedBeside(run).lastTurn() + 1);
        Optional<Refused> billed = IndexRules.atCommit(
                        book,
                        run.key(),
                        run.profile(),
                        drawn.keySet(),
                        executionOf(run).seen())
                .or(() -> ForgottenClaims.objection(book.publishedBeside(run), profile)
                        .map(message -> new Refused(Reason.ALREADY_BILLED, message)));
        if (billed.isPresent()) {
            turnAway(run, billed.get().message(), publish.summary());
            return billed.get();
        }
        return commit(
                run.with(publish.night() == null ? profile : profile.billing(publish.night())),
                new Run.Result(Collections.unmodifiableSortedMap(drawn), publish.summary(), ""),
                publish);
    }

    private Reply endTrial(Run run, Command.EndTrial end) {
        if (run.state() == State.TRIED) {
            return new Reply.Changed(run);
        }
        Refused refused = run.isTrial()
                ? unlessExecuting(run, end.execution())
                : new Refused(Reason.INVALID, "Run '" + run.key() + "' is no trial");
        if (refused != null) {
            return refused;
        }
        Optional<Refused> broken = admissions
                .unlessReplaceable(run.key(), run.profile())
                .or(() ->
                        IndexRules.atEndOfTrial(book, run.profile(), end.drawn().keySet()));
        if (broken.isPresent()) {
            turnAway(run, broken.get().message(), end.summary());
            return broken.get();
        }
        SortedMap<String, Receipt.Numbers> drawn = new TreeMap<>();
        end.drawn()
                .forEach((name, count) -> drawn.put(
                        name, new Receipt.Numbers(1, count, !book.series().containsKey(name))));
        return new Reply.Changed(book.put(run.in(State.TRIED, new Run.Result(drawn, end.summary(), ""))
                .with(run.terms().asTrialAt(end.nowMillis(), end.output()))
                .plus(1, 0)));
    }

    /** Its output is where its id says, so it records no place. */
    private Reply keepFindings(Run failing, long nowMillis) {
        if (failing.state() != State.RUNNING) {
            return new Refused(Reason.WRONG_STATE, "Run '%s' is %s".formatted(failing.key(), failing.state()));
        }
        return new Reply.Changed(book.run(failing.keyOfFindings()).orElseGet(() -> {
            RunProfile profile = new RunProfile(true, List.of(), List.of(), null)
                    .in(failing.profile().project());
            var admit = new Command.Admit(
                    failing.keyOfFindings(),
                    failing.digest(),
                    false,
                    nowMillis,
                    0,
                    new byte[0],
                    profile,
                    List.of(),
                    Terms.NORMAL.asTrialAt(nowMillis, ""));
            return book.put(
                    Run.queued(Trials.idOf(book.newRunId(nowMillis)), admit).in(State.TRIED, Run.Result.NONE));
        }));
    }

    private Reply commit(Run run, Run.Result result, Command.Publish publish) {
        SortedMap<String, Long> ends = book.ownedBy(run.profile().project(), book.series());
        result.drawn().forEach((name, numbers) -> ends.put(name, numbers.last()));
        Run committed = run.in(State.COMMITTED, result);
        Receipt receipt = committed.receipt(book.ledgerId(), book.appliedIndex(), ends);
        book.awaitPublication(new Publication(receipt, List.copyOf(publish.files())));
        // The entry that will mark it published is counted now, since its client does not wait for that one.
        Run counted = book.put(committed.plus(1, 1));
        // A night that reads earlier runs may be a late one.
        if (run.profile().replaces() != null || !run.profile().reads().isEmpty()) {
            new Turns(book).requeueOvertaken();
        }
        return new Reply.Changed(counted);
    }

    private @Nullable Refused unlessExecuting(Run run, int number) {
        if (run.state() != State.RUNNING && !isRemaking(run)) {
            return new Refused(Reason.WRONG_STATE, "Run '%s' is %s".formatted(run.key(), run.state()));
        }
        int current = executionOf(run).number();
        return current == number
                ? null
                : new Refused(
                        Reason.STALE_EXECUTION,
                        "Run '%s' is in execution %d, not %d".formatted(run.key(), current, number));
    }

    private boolean isOutdated(Command.Fail fail) {
        return book.execution(fail.runId())
                .filter(current -> !Command.Fail.concerns(fail.execution(), current.number()))
                .isPresent();
    }

    private boolean isRemaking(Run run) {
        return book.remake(run.id()).equals(Optional.of(Remake.UNDER_WAY));
    }

    private Execution executionOf(Run run) {
        return book.execution(run.id()).orElseThrow();
    }
}
