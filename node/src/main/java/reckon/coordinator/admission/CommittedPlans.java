package reckon.coordinator.admission;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;
import static reckon.plan.ReckonException.Kind.DATA;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import reckon.api.PipelineRequest;
import reckon.coordinator.member.Laps;
import reckon.coordinator.member.Majority;
import reckon.coordinator.planning.PublishedView;
import reckon.coordinator.planning.RequestPlanner;
import reckon.coordinator.records.InputVersions;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.ledger.PublishedRuns;
import reckon.ledger.Run;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Source.PinnedFile;
import reckon.plan.night.InputRecord;
import reckon.plan.published.RunProfile;
import reckon.warehouse.Warehouse;

/**
 * Plans a committed run anew that has lost its files and has the plan of another release. It is held to the files and the
 * earlier runs that it read. Its methods block.
 */
public record CommittedPlans(Majority majority, Warehouse warehouse, RequestPlanner requests) {
    /** @param seen the ids of the runs that its first plan has seen */
    Command.Admit planOf(Run run, Submission submission, List<String> seen) {
        PipelineRequest request = submission.request();
        Map<String, Long> sizes = InputVersions.storedRecordOf(warehouse.records(), run).stream()
                .flatMap(record -> record.files().stream())
                .collect(toMap(InputRecord.File::path, InputRecord.File::bytes));
        PublishedRuns published = asSeenBy(run, seen);
        Billing billing = requests.with(
                request,
                submission.time(),
                new PublishedView(published, warehouse, run.key(), request.replaces()),
                catalog -> catalog.input().keepTo(sizes.keySet()),
                new Laps(),
                planning -> new Billing(request, planning));
        Map<String, Long> now = billing.files().values().stream().collect(toMap(PinnedFile::path, PinnedFile::bytes));
        InputVersions versions = requests.versionsOf(request);
        Optional<String> changed = sizes.keySet().stream()
                .filter(path -> !Objects.equals(sizes.get(path), now.get(path)))
                .min(String::compareTo)
                .or(() -> versions.changedSince(run, billing.files()));
        if (changed.isPresent()) {
            throw new ReckonException(DATA, changed.get() + " has changed since the commit");
        }
        RunProfile profile = billing.profile("");
        if (!published.showsAllOf(profile, seen)) {
            throw new ReckonException(DATA, "published/ no longer shows the runs that it read");
        }
        return submission.command(billing, profile, published, Lists.filter(seen, PublishedRuns::isId));
    }

    /** A writer does not wait for a reader that has started, so it may have become visible since. */
    private PublishedRuns asSeenBy(Run reader, List<String> seen) {
        PublishedRuns visible = majority.read(view -> view.publishedBeside(reader))
                .only(run -> run.state() == Run.State.PUBLISHED || seen.contains(run.id()));
        Set<String> later = majority.read(LedgerView::runs).stream()
                .dropWhile(run -> !run.id().equals(reader.id()))
                .map(Run::id)
                .collect(toSet());
        List<Run> shown = visible.shownTo(reader.profile());
        return visible.only(run -> seen.contains(run.id()) || !later.contains(run.id()) || !shown.contains(run));
    }
}
