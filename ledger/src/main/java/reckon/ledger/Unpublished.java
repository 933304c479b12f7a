package reckon.ledger;

import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import reckon.ledger.Reply.Reason;
import reckon.ledger.Reply.Refused;
import reckon.ledger.Run.State;
import reckon.plan.Retention;
import reckon.plan.WarehouseMark;
import reckon.plan.published.Publication;
import reckon.plan.published.RunProfile;

/**
 * The rules for a run between its commit and its visibility. If its files are lost it is made again with the same
 * numbers, and failing that an operator can make it void. The series move only once it is visible, and no
 * other run numbers until then, so a void run leaves no gap. A commit of release 0.8.0 or earlier has moved them already.
 */
final class Unpublished {
    private final Book book;

    Unpublished(Book book) {
        this.book = book;
    }

    Reply markPublished(String runId, @Nullable WarehouseMark mark) {
        Run run =
                book.runById(runId).filter(found -> found.state().isCommitted()).orElse(null);
        if (run == null) {
            return notCommitted(runId);
        }
        advanceTo(mark);
        useNumbersOf(run);
        return new Reply.Changed(book.put(outdating(run).in(State.PUBLISHED, run.result())));
    }

    /** The corrections that release 0.15.0 has published were followed up by hand. One that it only committed was not. */
    private static Run outdating(Run run) {
        return run.state() == State.COMMITTED && run.profile().replaces() != null
                ? run.with(run.profile().with(Lineage.provenanceOf(run)))
                : run;
    }

    Reply markVoid(String runId, WarehouseMark mark, boolean keepsNumbers) {
        Run run = book.runById(runId)
                .filter(found -> found.state() == State.COMMITTED || found.state() == State.VOID)
                .orElse(null);
        if (run == null) {
            return notCommitted(runId);
        }
        advanceTo(mark);
        Run.Result result = keepsNumbers
                ? run.result()
                : new Run.Result(new TreeMap<>(), run.result().summary(), "");
        Run given = run.in(State.VOID, result).with(Retention.VOID);
        useNumbersOf(given);
        return new Reply.Changed(book.put(given));
    }

    private void useNumbersOf(Run run) {
        run.result().drawn().forEach((name, numbers) -> book.advanceSeries(name, numbers.last()));
    }

    /** Of a run that is committed here already, it takes the files and claims that the warehouse shows. */
    Reply await(Publication publication) {
        if (!book.unknownOf(List.of(publication.receipt())).isEmpty()) {
            Run run = Run.of(publication.receipt());
            book.put(run.in(State.COMMITTED, run.result()));
            book.awaitPublication(publication);
        } else {
            book.runById(publication.receipt().runId())
                    .filter(run -> run.state() == State.COMMITTED)
                    .ifPresent(run -> replaceFiles(run, publication));
        }
        return new Reply.Done();
    }

    Reply discard(String runId, boolean keepsNumbers) {
        Run run = book.runById(runId)
                .filter(found -> found.state() == State.COMMITTED)
                .orElse(null);
        if (run == null) {
            return notCommitted(runId);
        }
        String error = "The ledger was recovered, and the operator discarded this run's commit";
        if (keepsNumbers && !run.result().drawn().isEmpty()) {
            useNumbersOf(run);
            error += ". " + run.result().describeKeptNumbers();
        } else if (publicationOf(run).receipt().isCountedIn(book.series())) {
            return new Refused(
                    Reason.ALREADY_COMMITTED,
                    ("Run '%s' has moved this ledger's series, which cannot move back. Stop all coordinators, start them"
                                    + " with empty folders, and recover those. That loses no published run.")
                            .formatted(run.key()));
        }
        Run failed = book.fail(run, Run.Result.failure(error, run.result().summary()));
        new Turns(book).takeBackTurnOf(failed);
        return new Reply.Changed(failed);
    }

    private Publication publicationOf(Run run) {
        return book.unpublished().stream()
                .filter(publication -> publication.receipt().runId().equals(run.id()))
                .findFirst()
                .orElseThrow();
    }

    Reply remake(Run run, int number) {
        Optional<Execution> last = book.execution(run.id()).filter(execution -> execution.number() == number);
        if (run.state() != State.COMMITTED || last.isEmpty()) {
            return new Refused(Reason.WRONG_STATE, "Run '" + run.key() + "' cannot be made again");
        }
        book.begin(run.id(), number + 1, last.get().series());
        book.noteRemake(run.id(), Remake.UNDER_WAY);
        return new Reply.Changed(run);
    }

    /** Only the plan changes. What was agreed under the former one does not count. */
    Reply replan(Run run, byte[] plan) {
        Execution last = book.execution(run.id()).orElseThrow();
        book.plan(run.id(), plan, last.seen());
        book.begin(run.id(), last.number() + 1, last.series());
        return new Reply.Changed(run);
    }

    /** Only the files change, those of its claims too. A late write could still show the former ones. */
    Reply remade(Run run, Command.Publish publish) {
        SortedMap<String, Long> counts = new TreeMap<>();
        run.result().drawn().forEach((name, numbers) -> counts.put(name, numbers.count()));
        if (!counts.equals(publish.drawn())) {
            return failRemake(run, "It drew %s, and was committed with %s".formatted(publish.drawn(), counts));
        }
        RunProfile profile = run.profile().writtenAs(publish.files());
        return new Reply.Changed(replaceFiles(
                run, new Publication(publicationOf(run).receipt().with(profile), List.copyOf(publish.files()))));
    }

    private Run replaceFiles(Run run, Publication publication) {
        book.awaitPublication(publication);
        book.noteRemake(run.id(), null);
        return book.put(run.with(publication.receipt().profile()));
    }

    Reply failRemake(Run run, String error) {
        book.noteRemake(run.id(), new Remake(Run.Result.failure(error, "").error()));
        return new Reply.Changed(run);
    }

    /** A note that comes late must not take the ledger back behind a takeover. */
    void advanceTo(@Nullable WarehouseMark mark) {
        if (mark != null
                && book.warehouse()
                        .filter(known -> known.epoch() == mark.epoch() && known.entry() < mark.entry())
                        .isPresent()) {
            book.bind(mark);
        }
    }

    private static Refused notCommitted(String runId) {
        return new Refused(Reason.WRONG_STATE, "Run " + runId + " is not committed");
    }
}
