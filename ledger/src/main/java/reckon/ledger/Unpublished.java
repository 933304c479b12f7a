package reckon.ledger;

import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import reckon.ledger.Reply.Reason;
import reckon.ledger.Reply.Refused;
import reckon.ledger.Run.State;
import reckon.plan.Publication;
import reckon.plan.Retention;
import reckon.plan.RunProfile;
import reckon.plan.WarehouseMark;

/**
 * The rules for a run between its commit and its visibility. If its files are lost it is made again with the same
 * numbers, and failing that an operator can make it void. Its numbers are never freed.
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
        return new Reply.Changed(book.put(run.in(State.PUBLISHED, run.result())));
    }

    Reply markVoid(String runId, WarehouseMark mark) {
        Run run = book.runById(runId)
                .filter(found -> found.state() == State.COMMITTED || found.state() == State.VOID)
                .orElse(null);
        if (run == null) {
            return notCommitted(runId);
        }
        advanceTo(mark);
        return new Reply.Changed(book.put(run.in(State.VOID, run.result()).with(Retention.VOID)));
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

    /** Only the files change, those of its claims too. Clients have seen the numbers. */
    Reply remade(Run run, Command.Publish publish) {
        SortedMap<String, Long> counts = new TreeMap<>();
        run.result().drawn().forEach((name, numbers) -> counts.put(name, numbers.last() - numbers.first() + 1));
        if (!counts.equals(publish.drawn())) {
            return failRemake(run, "It drew %s, and was committed with %s".formatted(publish.drawn(), counts));
        }
        Publication lost = book.unpublished().stream()
                .filter(publication -> publication.receipt().runId().equals(run.id()))
                .findFirst()
                .orElseThrow();
        RunProfile profile = run.profile().writtenAs(publish.files());
        book.awaitPublication(new Publication(lost.receipt().with(profile), List.copyOf(publish.files())));
        book.noteRemake(run.id(), null);
        return new Reply.Changed(book.put(run.with(profile)));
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
