package reckon.ledger;

import static java.util.stream.Collectors.toSet;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reckon.ledger.FormerLog.Entry;
import reckon.ledger.Run.State;
import reckon.plan.Retention;
import reckon.plan.WarehouseMark;
import reckon.plan.published.Receipt;
import reckon.plan.published.RunProfile;

/**
 * What releases 0.1.0 to 0.4.0 did with each entry. Like the other {@code Former} classes it is frozen, and must not call
 * today's rules.
 */
final class FormerRules {
    private static final int MAX_UNDECIDED_RUNS = 256;

    private final Book book;
    private final FormerRuns runs;
    private final FormerTwins twins;
    private final FormerSteps steps;
    /** The ids that entries name, so a leader has seen these runs admitted. */
    private final Set<String> named;

    FormerRules(Book book, byte @Nullable [] snapshot, List<Entry> tail, Witness witness) {
        this.book = book;
        named = tail.stream()
                .<String>mapMulti((entry, ids) -> {
                    if (entry.command() instanceof FormerCommand.OfRun command) {
                        ids.accept(command.runId());
                    }
                })
                .collect(toSet());
        runs = new FormerRuns(book);
        twins = new FormerTwins(runs, snapshot);
        steps = new FormerSteps(book, runs, new FormerVerdicts(book, runs, twins, witness));
    }

    void apply(Entry entry, List<Entry> later) {
        book.advanceTo(entry.index());
        switch (entry.command()) {
            case FormerCommand.Admit admit -> admit(admit, entry.parts());
            case FormerCommand.Refuse(Refusal refusal) -> refuse(refusal, entry.parts());
            case FormerCommand.Step step -> steps.apply(step, entry, later);
            case FormerCommand.Cancel(String key) ->
                book.run(key)
                        .filter(run -> run.state().isUndecided())
                        .ifPresent(run -> steps.fail(run.plus(0, 1), "Cancelled", ""));
            case FormerCommand.MarkPublished mark ->
                book.runById(mark.runId())
                        .filter(run -> run.state().isCommitted())
                        .ifPresent(run -> mark(run.in(State.PUBLISHED, run.result()), mark.mark()));
            case FormerCommand.MarkVoid mark ->
                book.runById(mark.runId())
                        .filter(run -> run.state() == State.COMMITTED || run.state() == State.VOID)
                        .ifPresent(run -> mark(run.in(State.VOID, run.result()).with(Retention.VOID), mark.mark()));
            case FormerCommand.Bind bind -> bind(bind);
            case FormerCommand.Retire retire ->
                book.run(retire.key())
                        .filter(run -> run.state().isCommitted() && run.retention() == Retention.KEPT)
                        .filter(run -> retire.forget() || !runs.isRead(run))
                        .ifPresent(run -> book.put(run.with(Retention.RETIRING)));
            case FormerCommand.MarkRetired(String runId) ->
                book.runById(runId)
                        .filter(run -> run.state().isCommitted())
                        .ifPresent(run -> book.put(run.with(Retention.RETIRED)));
            case FormerCommand.StartSeries(String name, long last) -> {
                if (!book.series().containsKey(name)
                        && last >= 0
                        && book.undecided().stream().noneMatch(Run::drawsNumbers)) {
                    book.advanceSeries(name, last);
                }
            }
            case FormerCommand.CatchUp(List<Receipt> receipts) -> catchUp(receipts, entry);
            case FormerCommand.Identify(String ledgerId) -> book.identify(ledgerId);
            case FormerCommand.NoOp _ -> {}
        }
    }

    private void admit(FormerCommand.Admit admit, int parts) {
        String id = book.newRunId(admit.admittedAtMillis());
        Optional<Run> earlier = book.unfailedRun(admit.key());
        boolean admitted = named.contains(id)
                ? earlier.filter(run -> run.state().isCommitted()).isEmpty()
                : earlier.isEmpty()
                        && runs.mayReplace(admit.profile())
                        && !runs.hasTwin(admit)
                        && book.undecided().size() < MAX_UNDECIDED_RUNS;
        if (admitted) {
            steps.queue(id, admit, 0, parts);
        }
    }

    private void refuse(Refusal refusal, int parts) {
        long millis = refusal.submittedAtMillis();
        book.note(new Refusal(
                refusal.key(), millis, Run.Result.failure(refusal.error(), "").error()));
        if (book.unfailedRun(refusal.key()).isEmpty()) {
            var bare = new FormerCommand.Admit(
                    refusal.key(), "", false, false, millis, 0, new byte[0], RunProfile.UNRECORDED, List.of());
            steps.fail(steps.queue(book.newRunId(millis), bare, 0, parts), refusal.error(), "");
        }
    }

    private void mark(Run run, @Nullable WarehouseMark mark) {
        if (mark != null
                && book.warehouse()
                        .filter(known -> known.epoch() == mark.epoch() && known.entry() < mark.entry())
                        .isPresent()) {
            book.bind(mark);
        }
        book.put(run);
    }

    private void bind(FormerCommand.Bind bind) {
        if (book.warehouse()
                .filter(known -> known.epoch() >= bind.mark().epoch())
                .isEmpty()) {
            book.bind(bind.mark());
            bind.series().forEach(book::advanceSeries);
        }
    }

    private void catchUp(List<Receipt> receipts, Entry entry) {
        List<Receipt> unknown = receipts.stream()
                .filter(receipt -> book.runById(receipt.runId())
                        .filter(run -> knows(run, receipt))
                        .isEmpty())
                .sorted(Comparator.comparingLong(Receipt::admittedAtMillis)
                        .thenComparing(Receipt::runId)
                        .thenComparing(Receipt::retention))
                .toList();
        if (!unknown.isEmpty()) {
            book.undecided().forEach(run -> steps.fail(run, "The ledger was recovered from its warehouse", ""));
        }
        twins.noteLearnt(unknown, entry);
        for (Receipt receipt : unknown) {
            receipt.seriesEnds().forEach(book::advanceSeries);
            book.put(Run.of(receipt));
        }
    }

    private static boolean knows(Run run, Receipt receipt) {
        return run.state() == State.VOID
                || (run.state().isCommitted()
                        && receipt.retention() != Retention.VOID
                        && (receipt.retention() == Retention.KEPT || run.retention() != Retention.KEPT));
    }
}
