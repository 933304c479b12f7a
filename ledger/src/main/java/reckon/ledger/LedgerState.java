package reckon.ledger;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;
import reckon.ledger.Reply.Reason;
import reckon.ledger.Reply.Refused;
import reckon.plan.Project;
import reckon.plan.cost.Measurements;
import reckon.plan.index.Amendment;
import reckon.plan.published.Publication;
import reckon.plan.published.Receipt;

/**
 * The rules. Only the leader applies them, to a {@link Draft}, so they can change from one release to the next. It is for
 * one thread at a time, and never blocks.
 */
public final class LedgerState {
    /** The error of a run that a user has ended. */
    public static final String CANCELLED = "Cancelled";

    /** Each holds its plan, so their number in each project bounds the state. */
    static final int MAX_UNDECIDED_RUNS = 256;

    private final Book book;
    private final Turns turns;
    private final Tickets tickets;
    private final Admissions admissions;
    private final RunSteps steps;
    private final Retirements retirements;
    private final Unpublished unpublished;

    public LedgerState() {
        this(new Book());
    }

    LedgerState(Book book) {
        this.book = book;
        turns = new Turns(book);
        tickets = new Tickets(book);
        admissions = new Admissions(book, turns);
        unpublished = new Unpublished(book);
        steps = new RunSteps(book, admissions, unpublished);
        retirements = new Retirements(book);
    }

    public LedgerView view() {
        return book;
    }

    /** A view that later commands do not change. */
    public LedgerView snapshot() {
        return new Book(book.stored());
    }

    Book.Stored stored() {
        return book.stored();
    }

    /** Applies the command of one decision. Indexes must rise, and may skip. */
    public Reply apply(long index, long term, Command command) {
        return apply(index, term, command, 1);
    }

    /** @param entries how many log entries carried the command */
    Reply apply(long index, long term, Command command, int entries) {
        book.advanceTo(index);
        Reply reply = switch (command) {
            case Command.Admit admit -> admissions.admit(admit, entries);
            case Command.Submit submit -> tickets.submit(submit, admissions, entries);
            case Command.Refuse refuse -> refuse(refuse, entries);
            case Command.Step step -> steps.apply(step, term, entries);
            case Command.Expire expire -> expire(expire.runId());
            case Command.Cancel cancel -> new Cancellations(book, tickets, admissions, steps).cancel(cancel);
            case Command.Announce announce -> tickets.announce(announce.submission());
            case Command.Remember remember -> remember(remember);
            case Command.ConfirmFailure confirm -> confirmFailure(confirm.runId());
            case Command.MarkPublished mark -> unpublished.markPublished(mark.runId(), mark.mark());
            case Command.MarkVoid mark -> unpublished.markVoid(mark.runId(), mark.mark(), mark.keepsNumbers());
            case Command.Await await -> await(await.publication());
            case Command.Discard discard -> unpublished.discard(discard.runId(), discard.keepsNumbers());
            case Command.Amend amend -> amend(amend);
            case Command.Bind bind -> bind(bind);
            case Command.Retire retire -> retirements.retire(retire.key(), retire.forget());
            case Command.MarkRetired mark -> retirements.markRetired(mark.runId());
            case Command.StartSeries start -> new SeriesMoves(book).start(start.name(), start.last());
            case Command.AdvanceSeries advance -> new SeriesMoves(book).advance(advance.name(), advance.last());
            case Command.CatchUp catchUp -> catchUp(catchUp.receipts());
            case Command.Identify identify -> identify(identify.ledgerId());
            case Command.BeginEra begin -> beginEra(begin.era());
            case Command.NoteMachines note -> noteMachines(note);
            case Command.Measure measure -> measure(measure.news());
            case Command.Check check -> note(check.check());
            case Command.Grant grant -> new TokenRules(book).grant(grant.token());
            case Command.Revoke revoke -> new TokenRules(book).revoke(revoke.name());
            case Command.Declare declare -> new ProjectRules(book).declare(declare);
            case Command.NoOp _ -> new Reply.Done();
        };
        turns.startWhatMayRun();
        return reply;
    }

    private Reply refuse(Command.Refuse refuse, int entries) {
        String ticket = refuse.ticket();
        if (ticket != null
                && (book.isCancelled(ticket)
                        || tickets.meetsCancellation(ticket, refuse.refusal().key()))) {
            return new Reply.Done();
        }
        if (ticket != null) {
            tickets.end(ticket, refuse.refusal().error(), refuse.mistake());
        }
        return admissions.refuse(refuse.refusal(), entries);
    }

    private Reply remember(Command.Remember remember) {
        book.remember(remember.ticket(), remember.text());
        return new Reply.Done();
    }

    private Reply confirmFailure(String runId) {
        book.confirmFailure(runId);
        return new Reply.Done();
    }

    private Reply expire(String runId) {
        book.runById(runId)
                .filter(run -> run.isTrial() && !run.state().isUndecided())
                .ifPresent(book::drop);
        return new Reply.Done();
    }

    private Reply bind(Command.Bind bind) {
        // One that comes late must not take the ledger back behind a later takeover.
        if (book.warehouse()
                .filter(known -> known.epoch() >= bind.mark().epoch())
                .isEmpty()) {
            book.bind(bind.mark());
            bind.series().forEach(book::advanceSeries);
        }
        return new Reply.Done();
    }

    private Reply amend(Command.Amend amend) {
        List<Amendment> news = amend.batches().stream()
                .filter(batch -> !book.amendments().contains(batch))
                .flatMap(batch -> batch.amendments().stream())
                .toList();
        for (Amendment each : news) {
            if (each instanceof Amendment.Founded(Project project)) {
                book.note(project);
            }
        }
        news.stream()
                .filter(Amendment.Forgotten.class::isInstance)
                .map(each -> List.of(new ProjectRules(book).projectOf(each), each.index()))
                .distinct()
                .forEach(index -> turnAwayTrialsOf(index.getFirst(), index.getLast()));
        turns.requeueIfOutdatedBy(() -> amend.batches().forEach(book::amend));
        unpublished.advanceTo(amend.mark());
        return new Reply.Done();
    }

    /** They have started since the leader looked, and the files of the claims are about to go. */
    private void turnAwayTrialsOf(String project, String index) {
        for (Run run : book.undecided()) {
            if (run.isTrial()
                    && run.state() == Run.State.RUNNING
                    && run.profile().project().equals(project)
                    && book.published(project)
                            .indexes()
                            .touchedBy(run.profile())
                            .contains(index)) {
                book.turnAway(
                        run,
                        "Claims in the unique index %s were forgotten while this run ran. Submit it again."
                                .formatted(index),
                        "");
            }
        }
    }

    private Reply noteMachines(Command.NoteMachines note) {
        book.noteMachines(note.machines());
        return new Reply.Done();
    }

    private Reply measure(Measurements news) {
        book.note(book.measurements().then(news));
        return new Reply.Done();
    }

    private Reply note(RunCheck check) {
        book.note(check);
        return new Reply.Done();
    }

    private Reply await(Publication publication) {
        var _ = failOpenRunsAtNews(List.of(publication.receipt()));
        return unpublished.await(publication);
    }

    /** Returns the receipts that are news. */
    private List<Receipt> failOpenRunsAtNews(List<Receipt> receipts) {
        List<Receipt> unknown = book.unknownOf(receipts);
        if (!unknown.isEmpty()) {
            // They were admitted without knowing of these keys, inputs and numbers.
            book.undecided().forEach(run -> steps.fail(run, "The ledger was recovered from its warehouse", ""));
            new TokenRules(book).revokeAll();
        }
        return unknown;
    }

    private Reply catchUp(List<Receipt> receipts) {
        failOpenRunsAtNews(receipts).stream()
                .collect(groupingBy(Receipt::runId, LinkedHashMap::new, toList()))
                .values()
                .forEach(ofOneRun -> ofOneRun.stream()
                        .sorted(Comparator.comparing(Receipt::retention))
                        .forEach(this::learn));
        return new Reply.Done();
    }

    private void learn(Receipt receipt) {
        receipt.seriesEnds().forEach(book::advanceSeries);
        book.put(Run.of(receipt));
    }

    private Reply beginEra(int era) {
        if (era > book.era()) {
            book.beginEra(era);
            Stream.concat(
                            book.undecided().stream().map(Run::id),
                            book.unpublished().stream().map(run -> run.receipt().runId()))
                    .toList()
                    .forEach(runId -> book.execution(runId)
                            .ifPresent(last -> book.begin(runId, last.firstIn(era), last.series())));
        }
        return new Reply.Done();
    }

    private Reply identify(String ledgerId) {
        if (!ledgerId.matches("[0-9a-z]{1,32}")) {
            return new Refused(Reason.INVALID, "A ledger's id has 1 to 32 digits and small letters");
        }
        book.identify(ledgerId);
        new TokenRules(book).revokeAll();
        return new Reply.Done();
    }
}
