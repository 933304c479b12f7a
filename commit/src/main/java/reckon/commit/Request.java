package reckon.commit;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reckon.commit.Later.Done;
import reckon.ledger.Run;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.WarehouseMark;
import reckon.plan.index.Amendment;
import reckon.plan.published.Publication;
import reckon.plan.published.Receipt;
import reckon.warehouse.Contents;
import reckon.warehouse.Logbook;

/**
 * What the {@link Committer} asks of the warehouse, each named for a method of {@code Warehouse} or {@code Logbook}. One may
 * take for ever. A write that has failed may have taken effect, or may do so at any later time.
 *
 * @param <T> its answer
 */
public sealed interface Request<T> {
    record Identity() implements Request<Optional<String>> {}

    record DescribeAgainst(WarehouseMark known) implements Request<String> {}

    record ReadLogbook(@Nullable WarehouseMark known) implements Request<Logbook.Reading> {}

    record EndsAt(Logbook.Entry last) implements Request<Boolean> {}

    record FilesOf(Logbook.Entry entry) implements Request<List<OutputFile>> {}

    /** A write of the logbook's next entry. The answer is empty if another writer came first. */
    sealed interface Write extends Request<Optional<Logbook.Entry>> {}

    record TakeOver(
            Logbook.Reading before, @Nullable WarehouseMark known, String ledgerId, SortedMap<String, Long> series)
            implements Write {}

    record Append(
            Logbook.Entry last,
            SortedMap<String, Long> series,
            @Nullable Publication run) implements Write {}

    record Amend(Logbook.Entry last, List<Amendment.Batch> batches) implements Write {}

    record ReadContents() implements Request<Contents> {}

    record HasTraces() implements Request<Boolean> {}

    record PlacesBeyond(List<String> keys) implements Request<Contents> {}

    record RetiredBeyond(List<String> keys) implements Request<Contents> {}

    /** The keys of the published runs that the contents lack, oldest first. */
    record MissingRuns(List<Run> runs, Contents contents) implements Request<List<String>> {}

    record ReadFailures() implements Request<Set<String>> {}

    record RecordFailure(String runId) implements Request<Done> {}

    record CheckPlaceOf(String key) implements Request<Done> {}

    record CheckWritable() implements Request<Done> {}

    record MissingFiles(String runId, List<OutputFile> files) implements Request<List<OutputFile>> {}

    record Shows(Receipt run) implements Request<Boolean> {}

    record Find(String key) implements Request<Optional<Publication>> {}

    record Publish(Publication run) implements Request<Receipt> {}

    record HoldPlace(Receipt run) implements Request<Done> {}

    record Bar(Receipt run) implements Request<Boolean> {}

    record IsBarred(Receipt run) implements Request<Boolean> {}

    record Retire(Receipt run) implements Request<Done> {}

    /** Lays a trial's files out for its user, within its staging, and gives their place. Of several, the first stays. */
    record ShowTrial(String runId, List<OutputFile> files) implements Request<String> {}

    /** Work of the host's own that uses the warehouse, and so can show that it hangs. Only the host calls it. */
    record Errand<T>(Supplier<T> work) implements Request<T> {}
}
