package reckon.coordinator.commit;

import java.nio.file.Path;
import reckon.commit.Later.Done;
import reckon.commit.Request;
import reckon.coordinator.custody.MissingRuns;
import reckon.plan.ReckonException;
import reckon.plan.published.Publication;
import reckon.warehouse.Failures;
import reckon.warehouse.Logbook;
import reckon.warehouse.StagedClaims;
import reckon.warehouse.TrialOutput;
import reckon.warehouse.Warehouse;
import reckon.work.SharedDisk;

/** Carries out the requests of the commit's state machine. It decides nothing, and blocks. */
record WarehouseCalls(Warehouse warehouse, String address, MissingRuns missing) {
    @SuppressWarnings("unchecked") // Each case gives what its record declares.
    <T> T perform(Request<T> request) {
        try {
            return (T) answerTo(request);
        } catch (ReckonException e) {
            throw new SharedDisk(address).after(e, Path.of(address));
        }
    }

    private Object answerTo(Request<?> request) {
        Logbook logbook = new Logbook(warehouse);
        return switch (request) {
            case Request.Identity _ -> logbook.identity();
            case Request.DescribeAgainst(var known) -> logbook.describeAgainst(known);
            case Request.ReadLogbook read -> logbook.read(read.known());
            case Request.EndsAt(var last) -> logbook.endsAt(last);
            case Request.FilesOf(var entry) -> logbook.filesOf(entry);
            case Request.TakeOver take -> {
                // Its entry fences out another ledger only if the store honours conditions.
                warehouse.checkWritable();
                yield logbook.takeOver(take.before(), take.known(), take.ledgerId(), take.series());
            }
            case Request.Append append -> logbook.append(append.last(), append.series(), append.run());
            case Request.Amend(var last, var batches) -> logbook.amend(last, batches);
            case Request.ReadContents _ -> warehouse.contents();
            case Request.HasTraces _ -> warehouse.hasTraces();
            case Request.PlacesBeyond(var keys) -> warehouse.placesBeyond(keys);
            case Request.RetiredBeyond(var keys) -> warehouse.retiredBeyond(keys);
            case Request.MissingRuns(var runs, var contents) -> missing.compare(runs, contents, warehouse);
            case Request.ReadFailures _ -> new Failures(warehouse.records()).runIds();
            case Request.RecordFailure(var runId) -> done(() -> new Failures(warehouse.records()).add(runId));
            case Request.CheckPlaceOf(var key) -> done(() -> warehouse.checkPlaceOf(key));
            case Request.CheckWritable _ -> done(warehouse::checkWritable);
            case Request.MissingFiles(var runId, var files) -> new StagedClaims(warehouse).missing(runId, files);
            case Request.Shows(var run) -> warehouse.shows(run);
            case Request.Find(var key) ->
                warehouse.find(key).map(found -> new Publication(found.receipt(), found.files()));
            case Request.Publish(var run) -> new StagedClaims(warehouse).publish(run);
            case Request.HoldPlace(var run) -> done(() -> warehouse.holdPlace(run));
            case Request.Bar(var run) -> warehouse.bar(run);
            case Request.IsBarred(var run) -> warehouse.isBarred(run);
            case Request.Retire(var run) -> done(() -> warehouse.retire(run));
            case Request.ShowTrial(var runId, var files) ->
                TrialOutput.of(address, runId).show(files);
            case Request.Errand<?> errand -> errand.work().get();
        };
    }

    static Done done(Runnable call) {
        call.run();
        return Done.DONE;
    }
}
