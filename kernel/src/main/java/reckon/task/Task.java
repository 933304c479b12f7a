package reckon.task;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reckon.columns.BatchStream;
import reckon.columns.Loan;
import reckon.input.stored.ReferredRows;
import reckon.input.stored.ReferredSplits;
import reckon.input.stored.Slicing;
import reckon.operators.Numbering;
import reckon.plan.Fold;
import reckon.plan.Rel;
import reckon.plan.ShelfHints;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Split;
import reckon.plan.TaskPorts;
import reckon.plan.TaskReport;
import reckon.work.Shelf;

/** The state of a running attempt, which all of its operators share. Closing it frees what they still hold. */
final class Task implements AutoCloseable {
    private final Attempt attempt;
    private final Seat seat;
    private final MemoryBudget budget;
    private final JoinRoom joinRoom;
    private final Sharing sharing;
    private final Steps steps;
    private final List<TaskScan> scans = new ArrayList<>();
    private final List<Numbering> numberings = new ArrayList<>();
    private final Map<Integer, ReferredRows> fetchedAhead = new HashMap<>();
    private @Nullable Slot slot;
    private @Nullable ReferredSplits referred;
    private final Loan loan = new Loan();
    private @Nullable String failedStep;

    Task(Attempt attempt, Seat seat, MemoryBudget budget, BroadcastCache broadcasts) {
        this.attempt = attempt;
        this.seat = seat;
        this.budget = budget;
        // A join's rows pass through the heap, and the operators around it need some of DuckDB's memory.
        this.joinRoom = new JoinRoom(Math.min(budget.limitBytes(), seat.duckBytes() * 2 / 3));
        this.steps = new Steps(attempt.stage());
        this.sharing = new Sharing(attempt, steps, broadcasts);
    }

    Attempt attempt() {
        return attempt;
    }

    /** Waits for the task's turn. */
    Slot slot() {
        if (slot == null) {
            slot = seat.slot().get();
            slot.begin(attempt);
        }
        return slot;
    }

    Optional<Slot> takenSlot() {
        return Optional.ofNullable(slot);
    }

    /** A folder that needs no slot. */
    Path sharedScratch() {
        return Folders.made(seat.scratch());
    }

    MemoryBudget budget() {
        return budget;
    }

    /** For bytes that nothing keeps beyond the task. */
    Loan loan() {
        return loan;
    }

    JoinRoom joinRoom() {
        return joinRoom;
    }

    Sharing sharing() {
        return sharing;
    }

    Steps steps() {
        return steps;
    }

    /** @param rest the rows that the operator has not had yet, with all columns of its input */
    record Resumed(Folded folded, BatchStream rest) {}

    /** The operator that reads this input, if it was folded ahead and is not lost. Only the first call finds it. */
    Optional<Resumed> resume(Rel input) {
        Map<Integer, TaskPorts.Ahead> ahead = attempt.ports().folded();
        List<Fold> folds = ahead.isEmpty() ? List.of() : Fold.of(attempt.stage());
        return ahead.entrySet().stream()
                .filter(entry -> isSame(folds.get(entry.getKey()).input(), input))
                .findFirst()
                .flatMap(entry -> Optional.ofNullable(
                                ((FoldRoom.Held) entry.getValue().state()).take())
                        .map(folded -> new Resumed(
                                folded,
                                whileWanted(Folded.rowsOf(
                                        folds.get(entry.getKey()),
                                        (edge, positions) -> rowsOf(
                                                edge, entry.getValue().rest().apply(edge), positions))))));
    }

    /** Two operators may have equal inputs. */
    @SuppressWarnings("ReferenceEquality")
    private static boolean isSame(Rel one, Rel other) {
        return one == other;
    }

    HeldRows hold() {
        return budget.hold(slot());
    }

    Shelf shelf() {
        return attempt.shelf().get();
    }

    /** Of the task's splits, those whose rows its scan must give. It sends references to those of the others. */
    List<Split> splitsToScan(int source) {
        List<Split> splits = attempt.stage().splits().get(attempt.task());
        Source read = attempt.plan().sources().get(source);
        ShelfHints hints = read.hints();
        if (hints != null
                && attempt.run().refers()
                && attempt.ports().reuses()
                && splits.stream()
                        .anyMatch(split -> !hints.regroupedOf(split.file()).isEmpty())) {
            referred = Slicing.ofEvenRuns(attempt.plan(), attempt.stage())
                    .map(slicing -> new ReferredSplits(shelf(), attempt.rootOf(source), read, splits, slicing))
                    .orElse(null);
        }
        return referred == null ? splits : referred.rest();
    }

    /** Null unless its scan has left some splits out. */
    @Nullable
    ReferredSplits referred() {
        return referred;
    }

    /** The rows of some pages of an edge, and then those that they refer to. */
    BatchStream rowsOf(int edge, Iterator<byte[]> pages, int[] positions) {
        ReferredRows more =
                Objects.requireNonNullElseGet(fetchedAhead.remove(edge), () -> new ReferredRows(this::shelf));
        return Streams.followedBy(
                Folded.rowsOf(more.apartFrom(pages), positions),
                more.rows(positions, attempt.plan().edges().get(edge).columns().size()));
    }

    /** Asks for the regrouped rows that its blocks refer to. That needs no slot. */
    void fetchAhead() {
        for (int edge : attempt.plan().referringEdgesOf(attempt.stage())) {
            var rows = new ReferredRows(this::shelf);
            rows.fetchAhead(attempt.ports().preview(edge));
            fetchedAhead.put(edge, rows);
        }
    }

    void add(TaskScan scan) {
        scans.add(scan);
    }

    void add(Numbering numbering) {
        numberings.add(numbering);
    }

    BatchStream whileWanted(BatchStream source) {
        return Streams.map(source, batch -> {
            attempt.checkWanted();
            return batch;
        });
    }

    /** The rows of a step, which stop when the attempt is cancelled, and whose failure is put down to that step. */
    BatchStream within(String step, BatchStream rows) {
        return () -> {
            try {
                attempt.checkWanted();
                return rows.next();
            } catch (RuntimeException | Error e) {
                blame(step);
                throw e;
            }
        };
    }

    /** A failure passes through the steps that read the failed one, so the first to be blamed is the cause. */
    void blame(String step) {
        failedStep = Objects.requireNonNullElse(failedStep, step);
    }

    String failedStep() {
        return Objects.requireNonNullElse(failedStep, attempt.stage().name());
    }

    TaskReport report(List<TaskReport.Sent> sent) {
        return new TaskReport(
                scans.stream()
                        .filter(scan -> !(scan.source().spec() instanceof SourceSpec.Claimed))
                        .mapToLong(TaskScan::inputRows)
                        .sum(),
                List.copyOf(sent),
                List.of(),
                numberings.stream()
                        .flatMap(numbering -> numbering.drawn().stream())
                        .toList(),
                scans.stream()
                        .filter(scan -> !scan.source().spec().published())
                        .map(TaskScan::scanned)
                        .map(scan -> attempt.stage().onlySamples() ? scan.asSample() : scan)
                        .toList(),
                budget.spilledBytes() + slot().spilledBytes());
    }

    @Override
    public void close() {
        try (budget) {
            scans.forEach(TaskScan::close);
        } finally {
            takenSlot().ifPresent(Slot::end);
            loan.close();
        }
    }
}
