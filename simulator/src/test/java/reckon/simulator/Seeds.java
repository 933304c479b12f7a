package reckon.simulator;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import reckon.protocol.Topology;

/**
 * Runs the random nights from one seed up to another, in a topology if one is named, and prints what went wrong and why
 * runs failed. With "plain" after the topology, they leave out {@link RandomStreaming}, the outages and {@link RandomStore}.
 * With "stored", they add {@link RandomShelf}. With "bucket", tasks begin early.
 */
final class Seeds {
    private Seeds() {}

    public static void main(String[] arguments) {
        Map<String, Long> counts = new ConcurrentSkipListMap<>();
        Map<String, Long> examples = new ConcurrentSkipListMap<>();
        Topology topology = arguments.length > 2 ? Topology.parse(arguments[2]) : Topology.AUTO;
        boolean streams = !List.of(arguments).contains("plain");
        var shown = new AtomicLong();
        LongStream.range(Long.parseLong(arguments[0]), Long.parseLong(arguments[1]))
                .parallel()
                .forEach(seed -> {
                    try {
                        RandomNight night = streams
                                ? RandomNight.ofOutages(seed, topology)
                                        .withFaultyStore()
                                        .withTurns()
                                        .withLateCopies()
                                : new RandomNight(seed, topology, false);
                        night.simulation.input = List.of(arguments).contains("bucket") ? "s3://night" : "";
                        (List.of(arguments).contains("stored") ? night.withStoredWork() : night).run();
                        counts.merge("MB in checkpoints", night.simulation.shelf.storedBytes >> 20, Long::sum);
                        counts.merge("tasks restored", (long) night.simulation.shelf.restoredTasks, Long::sum);
                        counts.merge("MB folded on arrival", night.simulation.foldedBytes >> 20, Long::sum);
                        counts.merge("preemptions", (long) night.simulation.promises.preemptions.size(), Long::sum);
                        counts.merge("tasks begun early", (long) night.simulation.begunEarly, Long::sum);
                        counts.merge("faults", (long) night.faults.fired.size(), Long::sum);
                        for (Submission run : night.submissions) {
                            if (run.isGivenUp) {
                                counts.merge("keys given up by the operator", 1L, Long::sum);
                                continue;
                            }
                            counts.merge(run.terms.isTrial() ? "trials tried" : "keys published", 1L, Long::sum);
                            String time = "published in under %3d s"
                                    .formatted(Long.highestOneBit((long) run.seconds | 4) * 2);
                            counts.merge(time, 1L, Long::sum);
                            examples.merge(time, seed, Math::min);
                            counts.merge("restarts for a lost choice", (long) run.restarts, Long::sum);
                            for (String failure : run.failures) {
                                String kind = "failed first: " + failure.replaceAll("[0-9]+", "N");
                                counts.merge(kind, 1L, Long::sum);
                                examples.merge(kind, seed, Math::min);
                            }
                        }
                    } catch (RuntimeException e) {
                        counts.merge("BROKEN", 1L, Long::sum);
                        if (shown.incrementAndGet() <= 12) {
                            System.out.println("seed " + seed + ": " + e + " at " + e.getStackTrace()[0]);
                        }
                    }
                });
        counts.forEach((what, count) -> System.out.println(
                count + " " + what + (examples.containsKey(what) ? ", seed " + examples.get(what) : "")));
    }
}
