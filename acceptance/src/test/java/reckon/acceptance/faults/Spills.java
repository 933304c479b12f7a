package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Counts what published runs have written to disk for lack of memory, as far as their leaders know. */
final class Spills {
    private record Bytes(long ofTasks, long ofBlocks) {}

    private static final String LEAST_MEMORY = "290m";

    private final Trial trial;
    private final Map<String, Bytes> byKey = new HashMap<>();

    Spills(Trial trial) {
        this.trial = trial;
    }

    /** To be called after each episode, before the leader changes again. */
    void look() {
        trial.cluster
                .status()
                .path("runs")
                .valueStream()
                .filter(run -> run.path("state").asString().equals("published"))
                .forEach(run -> byKey.computeIfAbsent(run.path("key").asString(), this::ask));
    }

    /** The blocks of a durable edge go to disk however much memory there is, so those of such a run do not count. */
    private Bytes ask(String key) {
        JsonNode analysis = trial.cluster.analysisOf(key);
        long ofTasks = analysis.path("stages")
                .valueStream()
                .mapToLong(stage -> stage.path("spilled_bytes").asLong(0))
                .sum();
        boolean isDurable = analysis.path("edges")
                .valueStream()
                .anyMatch(edge -> edge.path("mode").asString().equalsIgnoreCase("durable"));
        long written = analysis.path("scratch").path("written_bytes").asLong(0);
        return new Bytes(ofTasks, isDurable ? 0 : Math.max(0, written - ofTasks));
    }

    long ofTasks() {
        return byKey.values().stream().mapToLong(Bytes::ofTasks).sum();
    }

    long ofBlocks() {
        return byKey.values().stream().mapToLong(Bytes::ofBlocks).sum();
    }

    /** A trial with the smallest workers is there to spill. */
    void check() {
        if (Trial.MEMORY.equals(LEAST_MEMORY)) {
            assertThat(ofTasks() + ofBlocks()).as("spilled bytes").isPositive();
        }
    }
}
