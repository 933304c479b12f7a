package reckon.coordinator.admission;

import java.util.List;
import java.util.Optional;
import reckon.api.PipelineRequest;
import reckon.coordinator.Services;
import reckon.ledger.Execution;
import reckon.ledger.Run;
import reckon.plan.Source.PinnedFile;

/** Tells, without binding it or reading its input, whether a submission has the SQL and variables of its key's run. */
final class SameRequest {
    private SameRequest() {}

    /** It blocks. */
    static boolean repeatsItsRun(Services services, Submission submission) {
        Run run = services.majority()
                .read(view -> view.unfailedRun(submission.key()))
                .filter(found -> found.state() != Run.State.VOID)
                .orElse(null);
        if (run == null) {
            return false;
        }
        PipelineRequest request = submission.request();
        Optional<Execution> open = services.majority().read(view -> view.execution(run.id()));
        if (open.isEmpty()) {
            return RunDigest.of(request, filesOf(run, services)).equals(run.digest());
        }
        byte[] plan = open.get().plan();
        PipelineRequest first = Unplanned.is(run) ? Unplanned.decode(plan).request() : AdmittedPlan.requestOf(plan);
        return first.sql().equals(request.sql())
                && first.variables().equals(request.variables())
                && first.timeZone().equals(request.timeZone());
    }

    private static List<PinnedFile> filesOf(Run run, Services services) {
        return InputVersions.storedRecordOf(services.warehouse().records(), run).stream()
                .flatMap(record -> record.files().stream())
                .map(file -> new PinnedFile(file.path(), file.bytes(), file.fingerprint(), 0, 0, List.of()))
                .toList();
    }
}
