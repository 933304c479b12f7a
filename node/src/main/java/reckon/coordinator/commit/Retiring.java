package reckon.coordinator.commit;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import reckon.commit.Recovery;
import reckon.commit.Survey;
import reckon.coordinator.member.Majority;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.ledger.Run;
import reckon.plan.ReckonException;
import reckon.plan.Retention;
import reckon.plan.published.Receipt;
import reckon.warehouse.Warehouse;

/** Deletes the files of a retired run once no run is reading them, and leaves its record in the warehouse. */
public record Retiring(Majority majority, Warehouse warehouse, Publisher publisher) implements Chores.Chore {
    @Override
    public List<Run> due(LedgerView view) {
        return view.publishedAnywhere()
                .flatMap(runs -> runs
                        .matching(
                                Retiring.class,
                                (_, run) -> run.retention() == Retention.RETIRING && run.state() == Run.State.PUBLISHED)
                        .stream())
                .filter(run -> readersOf(run, view).stream().allMatch(reader -> waitsForRoom(reader, view)))
                .toList();
    }

    /** A queued run is planned again before it starts. One that is not visible yet may have to be made again. */
    public static List<Run> readersOf(Run run, LedgerView view) {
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
        if (!publisher.verify()) {
            throw new ReckonException(
                    ReckonException.Kind.DATA, publisher.problem().orElse("the warehouse is not in step"));
        }
        majority.secure();
        delete(run, Retention.RETIRED);
        majority.require(new Command.MarkRetired(run.id()));
    }

    /** A restored backup, or a write that lands late, can bring a retired or void run back, or take its record away. */
    public void repeatUndone(Survey survey) {
        Map<String, Set<Retention>> found = survey.contents().receipts().stream()
                .collect(groupingBy(Receipt::runId, mapping(Receipt::retention, toSet())));
        for (Run run : survey.runs()) {
            if ((run.retention() == Retention.RETIRED || run.retention() == Retention.VOID)
                    && (!Set.of(run.retention()).equals(found.get(run.id())) || hasRemains(run))) {
                delete(run, run.retention());
            }
        }
    }

    private boolean hasRemains(Run run) {
        return run.retention() == Retention.RETIRED
                && warehouse.hasRemainsOf(majority.read(view -> Recovery.receiptOf(run, view)));
    }

    /** It has all its files, and lacks only the room that a retirement makes. */
    private boolean waitsForRoom(Run reader, LedgerView view) {
        return publisher.status().isFull()
                && reader.state() == Run.State.COMMITTED
                && view.remake(reader.id()).isEmpty();
    }

    private void delete(Run run, Retention retention) {
        warehouse.retire(fromManifest(run)
                .orElseGet(() -> majority.read(view -> Recovery.receiptOf(run, view)))
                .with(retention));
    }

    private Optional<Receipt> fromManifest(Run run) {
        try {
            return warehouse
                    .find(run.key())
                    .map(Warehouse.Published::receipt)
                    .filter(found -> found.runId().equals(run.id()));
        } catch (ReckonException unreadable) {
            return Optional.empty();
        }
    }
}
