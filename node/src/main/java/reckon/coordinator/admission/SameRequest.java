package reckon.coordinator.admission;

import java.util.List;
import java.util.Optional;
import reckon.api.PipelineRequest;
import reckon.coordinator.member.Majority;
import reckon.coordinator.records.AdmittedPlan;
import reckon.coordinator.records.InputVersions;
import reckon.coordinator.records.Unplanned;
import reckon.ledger.Execution;
import reckon.ledger.Run;
import reckon.plan.Source.PinnedFile;
import reckon.warehouse.Records;

/** Tells, without binding it or reading its input, whether a submission has the SQL and variables of its key's run. */
record SameRequest(Majority majority, Records records) {

    /** It blocks. */
    boolean repeatsItsRun(Submission submission) {
        Run run = majority.read(view -> view.unfailedRun(submission.key()))
                .filter(found -> found.state() != Run.State.VOID)
                .orElse(null);
        if (run == null) {
            return false;
        }
        PipelineRequest request = submission.request();
        Optional<Execution> open = majority.read(view -> view.execution(run.id()));
        if (open.isEmpty()) {
            return RunDigest.of(request, filesOf(run)).equals(run.digest());
        }
        byte[] plan = open.get().plan();
        PipelineRequest first = run.isUnplanned() ? Unplanned.decode(plan).request() : AdmittedPlan.requestOf(plan);
        return first.sql().equals(request.sql())
                && first.variables().equals(request.variables())
                && first.timeZone().equals(request.timeZone());
    }

    private List<PinnedFile> filesOf(Run run) {
        return InputVersions.storedRecordOf(records, run).stream()
                .flatMap(record -> record.files().stream())
                .map(file -> new PinnedFile(file.path(), file.bytes(), file.fingerprint(), 0, 0, List.of()))
                .toList();
    }
}
