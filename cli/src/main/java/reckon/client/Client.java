package reckon.client;

import java.io.IOException;
import java.net.SocketTimeoutException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reckon.api.CompareAgainException;
import reckon.api.PipelineRequest;
import reckon.net.Address;
import reckon.net.Credentials;
import reckon.plan.ReckonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/**
 * Asks whichever coordinator leads. Every request is safe to repeat and is answered within a moment, if only with "not
 * yet", so a paused leader costs one short time-out.
 */
public final class Client {
    private static final String WAIT = "?wait=0.5";
    private static final Duration SHORTEST_TIMEOUT = Duration.ofMillis(1200);
    private static final Duration PAUSE = Duration.ofMillis(40);
    private static final Duration PAUSE_FOR_ROOM = Duration.ofSeconds(1);

    /** The others may need so long to replace a silent leader, and name it meanwhile. */
    private static final Duration ELECTION = Duration.ofSeconds(1);

    private final List<Endpoint> endpoints = new ArrayList<>();
    private final Credentials credentials;
    private final Duration patience;
    private final @Nullable Path nodes;
    private int current;
    private boolean wasAccepted;

    /** @param patience for how long no leader may answer before the outcome is given up as unknown */
    public Client(List<Address> coordinators, Credentials credentials, Duration patience) {
        this(coordinators, credentials, patience, null);
    }

    /** @param nodes of a local cluster, the folder that holds those of its nodes. No other's coordinator is asked. */
    public Client(List<Address> coordinators, Credentials credentials, Duration patience, @Nullable Path nodes) {
        this.nodes = nodes;
        this.credentials = credentials;
        this.patience = patience;
        coordinators.forEach(this::indexOf);
    }

    public List<Endpoint> endpoints() {
        return List.copyOf(endpoints);
    }

    Endpoint endpointAt(Address address) {
        return endpoints.get(indexOf(address));
    }

    /** Submits a run or attaches to it, and returns its last status. */
    public JsonNode run(PipelineRequest request, Consumer<JsonNode> onProgress) {
        return run(request, null, _ -> {}, onProgress);
    }

    /**
     * @param comparedWith the lineage with which the caller has compared its notes. Any other throws {@link CompareAgainException}.
     * @param onAdmission is given the submission now and then, until it is in the ledger
     */
    public JsonNode run(
            PipelineRequest request,
            @Nullable String comparedWith,
            Consumer<JsonNode> onAdmission,
            Consumer<JsonNode> onProgress) {
        String admission = runPath(String.valueOf(request.key())) + "/admission";
        String path = "/v1/runs" + (comparedWith == null ? "" : "?compared_with=" + encode(comparedWith));
        JsonNode run = post(path, request, answer -> {
            if (answer.has("queue_full")) {
                String deadline = request.deadline();
                if (deadline != null && Instant.parse(deadline).isBefore(Instant.now())) {
                    throw new ReckonException(
                            ReckonException.Kind.DATA,
                            "The deadline %s has passed, and %s"
                                    .formatted(deadline, answer.path("error").asString()));
                }
                onAdmission.accept(JsonNodeFactory.instance
                        .objectNode()
                        .put("state", "queued")
                        .set("waiting_for", answer.path("error")));
            } else if (!request.dryRun()) {
                get(admission).ifPresent(onAdmission);
            }
        });
        return follow(run, onProgress);
    }

    /** Waits for the end of a run that has been admitted, and returns its last status. */
    public JsonNode follow(JsonNode admitted, Consumer<JsonNode> onProgress) {
        JsonNode run = admitted;
        while (!hasEnded(run)) {
            onProgress.accept(run);
            // By id, since another client may start the key again as soon as this run has failed.
            String path = runPath(run.path("key").asString()) + WAIT + "&id="
                    + encode(run.path("run_id").asString());
            run = get(path).orElseThrow(() -> new NoMajorityException("the ledger no longer knows the run"));
        }
        return run;
    }

    /** Empty when there is no such thing. */
    public Optional<JsonNode> get(String path) {
        return call(path, null, _ -> {});
    }

    /** For an answer that can take long. Empty when there is no such thing. */
    public Optional<JsonNode> poll(String path) {
        return get(withTicket(path));
    }

    public JsonNode post(String path, Object body) {
        return post(path, body, _ -> {});
    }

    /** @param meanwhile is given each answer that says "not yet" */
    public JsonNode post(String path, Object body, Consumer<JsonNode> meanwhile) {
        return call(withTicket(path), body, meanwhile)
                .orElseThrow(
                        () -> new ReckonException(ReckonException.Kind.USAGE, path + " is unknown to this cluster"));
    }

    /** Empty when there is no such thing. */
    public Optional<JsonNode> tryPost(String path, Object body) {
        return call(withTicket(path), body, _ -> {});
    }

    private static String withTicket(String path) {
        return path + (path.contains("?") ? WAIT.replace('?', '&') : WAIT) + "&ticket="
                + Long.toHexString(ThreadLocalRandom.current().nextLong());
    }

    public static boolean hasEnded(JsonNode run) {
        return List.of("published", "failed", "void", "missing", "tried")
                .contains(run.path("state").asString());
    }

    public static String runPath(String key) {
        return "/v1/runs/" + encode(key);
    }

    public static String encode(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
    }

    private Optional<JsonNode> call(String path, @Nullable Object body, Consumer<JsonNode> meanwhile) {
        Map<Address, String> troubles = new LinkedHashMap<>();
        String rejection = null;
        Duration timeout = SHORTEST_TIMEOUT;
        long giveUp = System.nanoTime() + patience.toNanos();
        int silent = -1;
        long shunnedUntil = 0;
        for (int tries = 1; ; tries++) {
            Endpoint endpoint = endpoints.get(current);
            int next = (current + 1) % endpoints.size();
            try {
                Endpoint.Response response = endpoint.call(path, body, timeout);
                String error = response.body().path("error").asString("HTTP " + response.status());
                wasAccepted |= response.status() != 401;
                boolean isFull = response.body().has("queue_full");
                switch (isFull ? 202 : response.status()) {
                    case 200 -> {
                        return Optional.of(response.body());
                    }
                    case 404 -> {
                        return Optional.empty();
                    }
                    case 202 -> {
                        meanwhile.accept(response.body());
                        LockSupport.parkNanos(isFull ? PAUSE_FOR_ROOM.toNanos() : 0);
                        next = current;
                        giveUp = System.nanoTime() + patience.toNanos();
                    }
                    case 307 -> {
                        next = indexOf(
                                Address.parse(response.body().path("leader").asString()));
                        troubles.put(endpoint.address(), error);
                    }
                    case 503 -> {
                        if (response.body().has("needs_recovery")) {
                            // That takes an operator, who is likely the one that waits for this answer.
                            throw new ReckonException(ReckonException.Kind.TRANSIENT, error);
                        }
                        if (response.body().has("store_unavailable")) {
                            // The leader has answered, so this is no lack of a majority.
                            throw new ReckonException(ReckonException.Kind.UNREACHABLE, error);
                        }
                        troubles.put(endpoint.address(), error);
                    }
                    case 401 -> {
                        troubles.put(endpoint.address(), error);
                        rejection = error;
                    }
                    case 400, 403, 413 -> throw new ReckonException(ReckonException.Kind.USAGE, error);
                    case CompareAgainException.STATUS -> throw new CompareAgainException(error);
                    case 409 -> throw new ReckonException(ReckonException.Kind.TRANSIENT, error);
                    default -> throw new ReckonException(ReckonException.Kind.DATA, error);
                }
            } catch (SocketTimeoutException e) {
                troubles.put(endpoint.address(), "no answer");
                timeout = timeout.plus(timeout.dividedBy(2));
                silent = current;
                shunnedUntil = System.nanoTime() + ELECTION.toNanos();
            } catch (IOException e) {
                troubles.put(endpoint.address(), String.valueOf(e.getMessage()));
            }
            current = next == silent ? (next + 1) % endpoints.size() : next;
            if (current != next) {
                LockSupport.parkNanos(PAUSE.toNanos());
                silent = System.nanoTime() - shunnedUntil < 0 ? silent : -1;
            } else if (tries % endpoints.size() == 0) {
                // While the token is being changed, some coordinators have the one and some the other.
                if (rejection != null && !wasAccepted) {
                    throw new ReckonException(ReckonException.Kind.USAGE, rejection);
                }
                if (System.nanoTime() - giveUp > 0) {
                    throw new NoMajorityException(String.join(
                            "; ",
                            troubles.entrySet().stream()
                                    .map(trouble -> trouble.getKey() + ": " + trouble.getValue())
                                    .toList()));
                }
                LockSupport.parkNanos(PAUSE.toNanos());
            }
        }
    }

    private int indexOf(Address address) {
        for (int i = 0; i < endpoints.size(); i++) {
            if (endpoints.get(i).address().equals(address)) {
                return i;
            }
        }
        endpoints.add(new Endpoint(address, credentials, nodes));
        return endpoints.size() - 1;
    }
}
