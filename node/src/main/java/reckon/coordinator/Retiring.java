package reckon.coordinator;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.ledger.Run;
import reckon.plan.Receipt;
import reckon.plan.Retention;
import reckon.warehouse.Warehouse;

/** Deletes the files of a retired run once no run is reading them, and leaves its record in the warehouse. */
record Retiring(Majority majority, Warehouse warehouse) implements Chores.Chore {
    @Override
    public List<Run> due(LedgerView view) {
        return view.published().all().stream()
                .filter(run -> run.retention() == Retention.RETIRING && run.state() == Run.State.PUBLISHED)
                .filter(run -> readersOf(run, view).isEmpty())
                .toList();
    }

    /** A queued run is planned again before it starts. One that is not visible yet may have to be made again. */
    static List<Run> readersOf(Run run, LedgerView view) {
        Stream<Run> committed = view.unpublished().stream()
                .flatMap(publication -> view.runById(publication.receipt().runId()).stream());
        return Stream.concat(view.undecided().stream(), committed)
                .filter(reader -> reader.state() != Run.State.QUEUED
                        && view.execution(reader.id())
                                .filter(execution -> execution.seen().contains(run.id()))
                                .isPresent())
                .toList();
    }

    @Override
    public void perform(Run run) {
        Receipt receipt = warehouse
                .find(run.key())
                .map(Warehouse.Published::receipt)
                .filter(found -> found.runId().equals(run.id()))
                .orElseGet(() -> fromLedger(run));
        warehouse.retire(receipt.with(Retention.RETIRED));
        majority.require(new Command.MarkRetired(run.id()));
    }

    /** For a run whose manifest is lost. */
    private Receipt fromLedger(Run run) {
        SortedMap<String, Long> ends = new TreeMap<>();
        run.result().drawn().forEach((series, numbers) -> ends.put(series, numbers.last()));
        return majority.read(view -> run.receipt(view.ledgerId(), view.appliedIndex(), ends));
    }
}
