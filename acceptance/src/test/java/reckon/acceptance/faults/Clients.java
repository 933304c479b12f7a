package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import reckon.api.ApiJson;
import reckon.api.PipelineRequest;
import reckon.client.Client;
import reckon.client.NoMajorityException;
import reckon.net.Credentials;
import reckon.plan.Priority;
import reckon.plan.ReckonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Submits and cancels as scripts do, and records every answer. Safe for any thread. */
final class Clients implements AutoCloseable {
    /** Short, so that clients often have to repeat a request whose outcome is unknown. */
    static final Duration PATIENCE = Duration.ofSeconds(2);

    /** {@link FailureCheck} judges each failure. Even with causes, a key must not keep failing. */
    private static final int MOST_FAILURES = 5;

    /** A job that has been submitted. */
    final class Submission {
        private final CompletableFuture<JsonNode> result = new CompletableFuture<>();
        private volatile JsonNode latest = ApiJson.MAPPER.createObjectNode();

        /** The run once it is published or failed, or else an object whose state is "refused". */
        JsonNode result() {
            return Wait.resultOf(result);
        }

        JsonNode published() {
            assertThat(result().path("state").asString()).as("%s", result()).isEqualTo("published");
            return result();
        }

        /** For a test that has planted the cause. */
        String failure() {
            assertThat(result().path("state").asString()).as("%s", result()).isEqualTo("failed");
            history.add(new Event.Doomed(result().path("run_id").asString()));
            return result().path("error").asString();
        }

        String runId() {
            return latest.path("run_id").asString();
        }

        boolean isDone() {
            return result.isDone();
        }

        /** As its client last heard, or empty before the first answer. */
        boolean isWithheld() {
            return Event.Run.of(latest).isWithheld();
        }

        String state() {
            return latest.path("state").asString("");
        }
    }

    private final Cluster cluster;
    private final History history;
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<PipelineRequest> shared = new CopyOnWriteArrayList<>();
    private final Map<String, Credentials> tokens = new ConcurrentHashMap<>();
    private volatile Function<Job, Priority> priorityOf = _ -> Priority.NORMAL;
    private volatile boolean closed;

    Clients(Cluster cluster, History history) {
        this.cluster = cluster;
        this.history = history;
    }

    /** Repeats the request for as long as its outcome is unknown. */
    Submission submit(Job job, Path input) {
        return submit(job, input, cluster.coordinators);
    }

    /** @param asked the coordinators, in the order in which the client tries them */
    Submission submit(Job job, Path input, List<Node> asked) {
        return submit(job, request(job, input), asked);
    }

    /** It has all of its work to do, whatever earlier jobs have stored. */
    Submission submitAfresh(Job job, Path input) {
        ObjectNode fields = ApiJson.MAPPER.valueToTree(request(job, input));
        fields.withArray("without").add("reuse");
        return submit(job, ApiJson.MAPPER.treeToValue(fields, PipelineRequest.class), cluster.coordinators);
    }

    Submission submit(Job job, Path input, List<Node> asked, Instant deadline) {
        ObjectNode fields = ApiJson.MAPPER.valueToTree(request(job, input));
        return submit(
                job,
                ApiJson.MAPPER.treeToValue(fields.put("deadline", deadline.toString()), PipelineRequest.class),
                asked);
    }

    private Submission submit(Job job, PipelineRequest request, List<Node> asked) {
        if (!request.inputOnWorkers()) {
            shared.add(request);
        }
        Submission submission = new Submission();
        var _ = submission.result.completeAsync(
                () -> Stream.generate(() -> attempt(job, request, asked, submission))
                        .flatMap(Optional::stream)
                        .findFirst()
                        .orElseThrow(),
                threads);
        return submission;
    }

    /** As an operator, and outside the history. Empty if no leader has answered, or it has refused. */
    Optional<JsonNode> tryPost(String path, Object body) {
        try {
            return Optional.of(cluster.client(PATIENCE).post(path, body));
        } catch (NoMajorityException | ReckonException unanswered) {
            assertThat(unanswered.getMessage()).doesNotContain("internal error");
            return Optional.empty();
        }
    }

    /** Those so far whose input every worker can read, the oldest first. */
    List<PipelineRequest> sharedRequests() {
        return List.copyOf(shared);
    }

    /** Submits the job until it is published or refused, and returns whether it was published. */
    boolean settle(Job job, Path input, List<Node> asked) {
        List<String> errors = new ArrayList<>();
        JsonNode run = submit(job, input, asked).result();
        for (;
                run.path("state").asString().equals("failed");
                run = submit(job, input, asked).result()) {
            errors.add(run.path("error").asString());
            assertThat(errors).as("the failures of %s", job).hasSizeLessThan(MOST_FAILURES);
        }
        return run.path("state").asString().equals("published");
    }

    /** The run as the cancellation left it; empty if it is unknown or no majority answered. */
    Optional<Event.Run> cancel(String key) {
        long start = history.now();
        history.add(new Event.Asked(start, "cancel " + key));
        try {
            Optional<Event.Run> run = cluster.client(PATIENCE)
                    .tryPost(Client.runPath(key) + "/cancel", Map.of())
                    .map(Event.Run::of);
            run.ifPresent(known -> history.add(new Event.Cancelled(history.since(start), known)));
            return run;
        } catch (NoMajorityException e) {
            return Optional.empty();
        }
    }

    @Override
    public void close() {
        closed = true;
        threads.close();
    }

    private Optional<JsonNode> attempt(Job job, PipelineRequest request, List<Node> asked, Submission submission) {
        long start = history.now();
        history.add(new Event.Submitted(start, job));
        Consumer<JsonNode> hear = run -> {
            history.add(new Event.Told(history.since(start), job, Event.Run.of(run)));
            submission.latest = run;
            requireOpen();
        };
        try {
            JsonNode run = cluster.client(PATIENCE, asked, credentialsFor(job)).run(request, hear);
            hear.accept(run);
            String error = run.path("error").asString("");
            // A night may show to be another's only once its rows have been read.
            return Optional.of(Event.Run.of(run).refused() ? refusal(start, job, error) : run);
        } catch (NoMajorityException | ReckonException e) {
            String reason = String.valueOf(e.getMessage());
            // With every holder of a source down, nothing tells it from a misspelt path.
            boolean holdersAreDown =
                    isOnWorkers(job) && (reason.contains("No file matches") || missesADeliveredFile(job, reason));
            boolean refused = e instanceof ReckonException known
                    && (known.kind() == ReckonException.Kind.USAGE || missesAFileRightly(job, reason));
            if (refused && !holdersAreDown) {
                return Optional.of(refusal(start, job, reason));
            }
            history.add(new Event.Unanswered(history.since(start), job, reason));
            requireOpen();
            Wait.millis(200);
            return Optional.empty();
        }
    }

    /** From now on the jobs whose keys begin so are sent with this token. */
    void sendAs(String prefix, Credentials token) {
        tokens.put(prefix, token);
    }

    /** A project's token cannot use the workers' own disks. */
    private Credentials credentialsFor(Job job) {
        return isOnWorkers(job) ? cluster.credentials : tokens.getOrDefault(job.prefix(), cluster.credentials);
    }

    private JsonNode refusal(long start, Job job, String reason) {
        history.add(new Event.Refused(history.since(start), job, reason));
        return ApiJson.MAPPER.valueToTree(Map.of("state", "refused", "error", reason));
    }

    /** From now on each job has a priority, which the seed and its key fix. */
    void dealPriorities(long seed) {
        priorityOf = job ->
                Priority.values()[new SplittableRandom(seed + job.key().hashCode()).nextInt(Priority.values().length)];
    }

    PipelineRequest request(Job job, Path input) {
        ObjectNode fields = ApiJson.MAPPER.valueToTree(plainRequest(job, input));
        return ApiJson.MAPPER.treeToValue(
                fields.put("priority", priorityOf.apply(job).text()), PipelineRequest.class);
    }

    private PipelineRequest plainRequest(Job job, Path input) {
        if (job.order().isEmpty() && cluster.gateways.isPresent()) {
            return job.request(Bucket.INPUT);
        }
        return isOnWorkers(job) ? job.requestOnWorkers(input) : job.request(input);
    }

    /** The books of projects are always in a shared folder, so that every cluster has something to prepare. */
    private boolean isOnWorkers(Job job) {
        return job.order().isPresent()
                ? cluster.disks.isPresent()
                        && job.pipeline() != Pipeline.ROLL_UP
                        && job.prefix().isEmpty()
                : cluster.setup.ownDisks() && cluster.gateways.isEmpty();
    }

    private static boolean missesADeliveredFile(Job job, String reason) {
        return reason.contains("--expect")
                && job.order().stream()
                        .flatMap(order -> order.delivery().files().keySet().stream())
                        .anyMatch(reason::contains);
    }

    private static boolean missesAFileRightly(Job job, String reason) {
        return job.order().stream().flatMap(order -> order.missing().stream()).anyMatch(reason::contains);
    }

    void requireOpen() {
        if (closed) {
            throw new IllegalStateException("the trial is over");
        }
    }
}
