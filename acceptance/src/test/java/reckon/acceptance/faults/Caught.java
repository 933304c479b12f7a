package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import reckon.api.ApiJson;
import reckon.api.RunDetail;
import reckon.client.Client;
import tools.jackson.databind.JsonNode;

/**
 * A run that is held at a chosen moment, with every worker paused, so that a fault is certain to land inside it.
 *
 * @param busy the workers that were in the middle of an attempt; never empty
 */
record Caught(Trial trial, Job job, Clients.Submission submission, String runId, List<Node> busy) {
    /** A run can slip past the moment. It is then checked like any other, and a new night is tried. */
    static final int MOST_TRIES = 10;

    /** A worker whose report is still under way looks busy. This makes that rare, and {@link #hadFinished} tells. */
    static final int REPORTS_ARRIVE_MILLIS = 200;

    static Caught atProgress(Trial trial, Job job, double progress) {
        return atProgress(trial, job, trial.input, progress);
    }

    static Caught atProgress(Trial trial, Job job, Path input, double progress) {
        Client client = trial.cluster.client(Wait.LIMIT);
        // Progress can move just as a stage ends, when no attempt is under way.
        return when(
                trial,
                job,
                input,
                run -> run.path("progress").asDouble() >= progress
                        && busy(trial, client, run.path("key").asString())
                                .findAny()
                                .isPresent());
    }

    /** Once output has been begun. In these pipelines every table depends on the numbering or on the draws. */
    static Caught afterWriting(Trial trial, Job job) {
        Path staging = trial.cluster.staging();
        return when(
                trial,
                job,
                trial.input,
                run -> Trial.filesUnder(staging.resolve(run.path("run_id").asString()))
                        .findAny()
                        .isPresent());
    }

    /** While an output file is open. Only its writers count as busy. */
    static Caught whileWriting(Trial trial, Job job) {
        Predicate<Node> writes = worker -> worker.isStarted() && worker.writesUnder(trial.cluster.staging());
        return when(trial, job, trial.input, _ -> trial.cluster.workers.stream().anyMatch(writes), writes);
    }

    /** Wakes the paused workers, but for these. */
    void goOnWithout(List<Node> nodes) {
        trial.faults.revive(trial.cluster.workers.stream()
                .filter(worker -> worker.isPaused() && !nodes.contains(worker))
                .toList());
    }

    /** Wakes the paused workers, and waits until this very run is published. */
    JsonNode published() {
        return publishedWithout(List.of());
    }

    JsonNode publishedWithout(List<Node> nodes) {
        goOnWithout(nodes);
        JsonNode run = submission.published();
        assertThat(run.path("run_id").asString()).isEqualTo(runId);
        return run;
    }

    /**
     * Whether the worker only looked busy, since its last report was under way. Ask once the run has been published
     * without it: then no report can be outstanding.
     */
    boolean hadFinished(Node worker) {
        List<RunDetail.Attempt> begun = begun(trial.cluster.client(Wait.LIMIT), job.key())
                .filter(attempt -> attempt.worker().equals(worker.id))
                .toList();
        return !begun.isEmpty()
                && begun.stream().allMatch(attempt -> attempt.state().equals("finished"));
    }

    private static Caught when(Trial trial, Job job, Path input, Predicate<JsonNode> moment) {
        return when(trial, job, input, moment, _ -> true);
    }

    private static Caught when(Trial trial, Job first, Path input, Predicate<JsonNode> moment, Predicate<Node> counts) {
        Client client = trial.cluster.client(Wait.LIMIT);
        for (int tries = 0; tries < MOST_TRIES; tries++) {
            Job job = first.named(first.key() + "-" + tries, first.night() + "-" + tries);
            Clients.Submission submission = trial.clients.submit(job, input);
            Wait.until(
                    "the run is admitted",
                    () -> submission.isDone() || !submission.state().isEmpty());
            Supplier<JsonNode> run = () -> client.get(Client.runPath(job.key()) + "?id=" + submission.runId())
                    .orElseThrow();
            Wait.until("the moment has come", () -> submission.isDone() || moment.test(run.get()));
            List<Node> awake =
                    trial.cluster.workers.stream().filter(Node::isAwake).toList();
            trial.faults.pause(awake);
            Wait.millis(REPORTS_ARRIVE_MILLIS);
            List<Node> busy = busy(trial, client, job.key()).filter(counts).toList();
            if (!busy.isEmpty() && run.get().path("state").asString().equals("running")) {
                return new Caught(trial, job, submission, submission.runId(), busy);
            }
            trial.faults.revive(awake);
            var _ = submission.published();
        }
        throw new AssertionError("no run of " + first + " could be caught, so the fault never fired");
    }

    static Stream<Node> busy(Trial trial, Client client, String key) {
        List<String> running = begun(client, key)
                .filter(attempt -> attempt.endMillis() < 0)
                .map(RunDetail.Attempt::worker)
                .toList();
        return trial.cluster.workers.stream().filter(worker -> running.contains(worker.id));
    }

    private static Stream<RunDetail.Attempt> begun(Client client, String key) {
        return client.get(Client.runPath(key) + "/detail").stream()
                .flatMap(detail -> detail.path("attempts").valueStream())
                .map(attempt -> ApiJson.MAPPER.treeToValue(attempt, RunDetail.Attempt.class))
                .filter(attempt -> attempt.startMillis() >= 0);
    }
}
