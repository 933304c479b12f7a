package reckon.gate;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a leader has heard lately from the workers that stay out. Safe for any thread. */
public final class KeptOutWorkers {
    private static final Logger LOG = LoggerFactory.getLogger(KeptOutWorkers.class);

    /** Several times the longest pause between a worker's probes. */
    private static final Duration MEMORY = Duration.ofSeconds(5);

    private record Heard(GateMessage.KeptOut report, long nanos) {}

    private final Map<String, Heard> byId = new ConcurrentSkipListMap<>();

    public void heard(GateMessage.KeptOut report) {
        Heard before = byId.put(report.worker().id(), new Heard(report, System.nanoTime()));
        if (before == null || !before.report().equals(report)) {
            LOG.warn("Worker {} is kept out: {}", report.worker().id(), report.cause());
        }
    }

    /** By id. One that has just come in is still among them. */
    public List<GateMessage.KeptOut> all() {
        byId.values().removeIf(heard -> System.nanoTime() - heard.nanos() > MEMORY.toNanos());
        return byId.values().stream().map(Heard::report).toList();
    }
}
