package reckon.acceptance.faults;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import reckon.client.Client;
import tools.jackson.databind.JsonNode;

/** Looks at the warehouse and asks every coordinator, leading or not, for as long as a trial lasts. */
final class Readers implements AutoCloseable {
    private static final long GLOB_PAUSE_MILLIS = 2;
    private static final long ASK_PAUSE_MILLIS = 150;

    private final Cluster cluster;
    private final History history;
    private final Shelves shelves;
    private final List<CompletableFuture<Void>> loops = new ArrayList<>();
    private final Changes listings;
    /** From the latest status of any coordinator, so that one which gives no status is still asked for output. */
    private volatile List<Event.Run> knownRuns = List.of();

    private volatile boolean closed;

    Readers(Cluster cluster, History history) {
        this.cluster = cluster;
        this.history = history;
        shelves = cluster.bucket.<Shelves>map(bucket -> bucket).orElse(new Shelves.InFolder(cluster.warehouse()));
        listings = new Changes(history);
        loop(GLOB_PAUSE_MILLIS, this::glob);
        IntStream.range(0, cluster.coordinators.size()).forEach(place -> {
            loop(ASK_PAUSE_MILLIS, () -> coordinatorAt(place).ifPresent(this::askStatus));
            loop(ASK_PAUSE_MILLIS, () -> coordinatorAt(place).ifPresent(this::askOutput));
        });
    }

    /** Coordinators may be replaced. */
    private Optional<Node> coordinatorAt(int place) {
        return cluster.coordinators.stream().skip(place).findFirst();
    }

    /** Ends with one look at the warehouse that reads every file anew. */
    void finish() {
        close();
        long start = history.now();
        SortedMap<String, SortedMap<String, Long>> runs = shelves.lookAtLast();
        history.add(new Event.Listing(history.since(start), runs));
    }

    @Override
    public void close() {
        closed = true;
        loops.forEach(Wait::resultOf);
        listings.flush();
    }

    /** Records the status that a leader gives now. */
    void askLeader() {
        long start = history.now();
        JsonNode answer = cluster.status();
        history.add(status(history.since(start), "", answer));
    }

    private void loop(long pauseMillis, Runnable look) {
        Runnable work = () -> {
            while (!closed) {
                look.run();
                Wait.millis(pauseMillis);
            }
        };
        loops.add(CompletableFuture.runAsync(
                work, task -> Thread.ofPlatform().daemon().start(task)));
    }

    private void glob() {
        long start = history.now();
        shelves.look().ifPresent(runs -> listings.add(runs, new Event.Listing(history.since(start), runs)));
    }

    private void askStatus(Node coordinator) {
        long start = history.now();
        cluster.ask(coordinator, "/v1/status").ifPresent(json -> {
            Event.Status status = status(history.since(start), coordinator.id, json);
            history.add(status);
            knownRuns = status.runs();
        });
    }

    private void askOutput(Node coordinator) {
        List<Event.Run> runs = knownRuns;
        if (runs.isEmpty()) {
            return;
        }
        int back = ThreadLocalRandom.current().nextInt(Math.min(runs.size(), 4));
        String key = runs.get(runs.size() - 1 - back).key();
        long start = history.now();
        cluster.ask(coordinator, Client.runPath(key) + "/output").ifPresent(output -> {
            SortedSet<String> files = output.path("tables")
                    .valueStream()
                    .flatMap(JsonNode::valueStream)
                    .map(file -> Shelves.nameOf(file.asString()))
                    .collect(Collectors.toCollection(TreeSet::new));
            history.add(new Event.Output(history.since(start), coordinator.id, key, files));
        });
    }

    private static Event.Status status(Event.Span span, String coordinator, JsonNode json) {
        SortedMap<String, Long> series = new TreeMap<>();
        json.path("series").forEachEntry((name, last) -> series.put(name, last.asLong()));
        return new Event.Status(
                span,
                coordinator,
                json.path("runs")
                        .valueStream()
                        .filter(run -> !run.path("trial").asBoolean(false))
                        .map(Event.Run::of)
                        .toList(),
                series);
    }
}
