package reckon.schedule.direct;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reckon.ledger.Command;
import reckon.ledger.Run;
import reckon.plan.ReckonException;

/** The executions that a term has started, and the failures that are on their way to the ledger. */
final class Executions<R extends HostedRun> {
    /** With the ledger's records as they were at its start. */
    static final class Started<R extends HostedRun> {
        final Run run;
        final int number;
        final R hosted;

        /** Null unless its plan may still change. */
        HostedRun.@Nullable Review review;

        /** It has run out of memory, and the run fails with this unless there is another plan. */
        @Nullable
        ReckonException shortage;

        Started(Run run, int number, R hosted) {
            this.run = run;
            this.number = number;
            this.hosted = hosted;
            review = run.state().isUndecided() ? hosted.review().orElse(null) : null;
        }
    }

    private final Host<R> host;
    private final Map<String, Started<R>> started = new LinkedHashMap<>();

    /** The number of the execution, by its run's id. */
    private final Map<String, Integer> failing = new HashMap<>();

    Executions(Host<R> host) {
        this.host = host;
    }

    void put(Started<R> execution) {
        started.put(execution.run.id(), execution);
    }

    void remove(String runId) {
        started.remove(runId);
    }

    List<Started<R>> all() {
        return List.copyOf(started.values());
    }

    Optional<Started<R>> of(String runId) {
        return Optional.ofNullable(started.get(runId));
    }

    /** Empty if news of that execution no longer counts. */
    Optional<Started<R>> going(String runId, int number) {
        return of(runId).filter(execution -> execution.number == number && !isFailing(runId));
    }

    boolean isFailing(String runId) {
        return failing.containsKey(runId);
    }

    /** The ledger refuses the failure of an execution that the run has left. */
    void forgetFailuresBut(List<String> openIds) {
        failing.entrySet()
                .removeIf(failed -> !openIds.contains(failed.getKey())
                        || host.read(view -> view.execution(failed.getKey()))
                                .filter(current -> !Command.Fail.concerns(failed.getValue(), current.number()))
                                .isPresent());
    }

    /** What ends the search for failing checks is not why the run has failed. */
    void fail(String runId, int number, ReckonException failure) {
        failWith(
                runId,
                number,
                of(runId)
                        .flatMap(execution -> execution.hosted.inquest())
                        .map(Inquest::failure)
                        .orElse(failure));
    }

    void failWith(String runId, int number, ReckonException failure) {
        if (failing.putIfAbsent(runId, number) == null) {
            host.fail(runId, number, failure);
        }
    }
}
