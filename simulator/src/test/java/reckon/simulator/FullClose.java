package reckon.simulator;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import reckon.schedule.AttemptView;

/**
 * The close of 30 billion events on sixteen uneven workers of eight cores, with the sizes and times of
 * journal/the-proof.md. Its clock begins with the admission.
 */
final class FullClose {
    enum Shape {
        /** The scan reads the stored rows, and sends them through the first exchange. */
        EXCHANGED,
        /** The scan reads only the late files, and each task of the dedup reads its own stored rows. Its output is stored. */
        REGROUPED
    }

    static final int WORKERS = 16;
    static final List<String> STAGES =
            List.of("sample", "customers", "scan", "dedup", "totals", "tiers", "ranks", "charges", "numbers", "lines");

    private static final double ADMISSION_SECONDS = 7.6;
    private static final int SLOW_MACHINES = 3;
    private static final double LINK_BYTES_A_SECOND = 390e6;
    private static final double STORE_BYTES_A_SECOND = 5.2e9;
    private static final long STORED_BYTES = 44_000_000_000L;
    private static final long LATE_BYTES = 15_000_000_000L;
    private static final long LINES_BYTES = 11_000_000_000L;
    private static final int RANGES = 384;
    private static final Overheads TUNNELS =
            new Overheads(1, 1.4, 0.05, 50e-6, 10e-6, 6e-9, 0, Double.POSITIVE_INFINITY);

    final Scenario night;

    FullClose(Shape shape, long seed) {
        boolean isRegrouped = shape == Shape.REGROUPED;
        var plan = new PlanBuilder();
        int sample = plan.scan(WORKERS, 0.3, WORKERS, 0);
        int customers = plan.scan(8, 0.8, WORKERS, 0);
        int scan = plan.scan(isRegrouped ? 384 : 1280, isRegrouped ? 0.35 : 0.8, WORKERS, 0);
        int partitions = isRegrouped ? 512 : 768;
        int dedup = plan.stage(
                partitions,
                isRegrouped ? 1.9 : 1,
                plan.hash(scan, partitions, isRegrouped ? 450_000_000L : 43_000_000_000L),
                plan.broadcast(sample, 500_000));
        int totals = plan.stage(
                RANGES, 0.15, plan.hash(dedup, RANGES, 20_000_000_000L), plan.hash(customers, RANGES, 150_000_000));
        int tiers = plan.stage(WORKERS, 0.3, plan.hash(totals, WORKERS, 60_000_000));
        int ranks = plan.stage(1, 0.2, plan.hash(dedup, 1, 20_000_000));
        int charges = plan.stage(
                RANGES,
                0.6,
                plan.forward(totals, 20_000_000_000L),
                plan.hash(tiers, RANGES, 30_000_000),
                plan.broadcast(ranks, 50_000));
        int numbers = plan.stage(WORKERS, 0.4, plan.hash(charges, WORKERS, 100_000_000));
        int lines =
                plan.stage(RANGES, 1.0, plan.forward(charges, 20_000_000_000L), plan.hash(numbers, RANGES, 50_000_000));
        plan.writes(lines);
        if (isRegrouped) {
            plan.regrouped(scan);
        }

        night = new Scenario(ClusterModel.of(WORKERS, 1, 8).withProcessors(8, TUNNELS), plan.build(), seed);
        Simulation simulation = night.simulation;
        simulation.input = "s3://night";
        simulation.withholdsBeyondBytes = Long.MAX_VALUE / 2;
        Map<Integer, Long> fetched = isRegrouped
                ? Map.of(scan, LATE_BYTES / plan.tasks(scan), dedup, STORED_BYTES / partitions)
                : Map.of(scan, (LATE_BYTES + STORED_BYTES) / plan.tasks(scan));
        simulation.bucket.bytesOf = job -> fetched.getOrDefault(job.stage(), 0L);
        simulation.bucket.line.bytesPerSecond = STORE_BYTES_A_SECOND;
        simulation.storesWork = isRegrouped;
        simulation.shelf.bytesASecond = Double.POSITIVE_INFINITY;
        simulation.shelf.up = (worker, bytes, then) -> simulation.bucket.move(worker, worker.machine.out, bytes, then);
        simulation.shelf.down = (worker, bytes, then) -> simulation.bucket.move(worker, worker.machine.in, bytes, then);
        simulation.upload = (worker, _) -> {
            long now = simulation.events.micros();
            return new Upload(0.3 + (worker.machine.out.pass(LINES_BYTES / RANGES, now) - now) / 1e6, false);
        };
        makeUneven(new SplittableRandom(seed));
    }

    /** A slow machine's traffic passes through the same starved cores. */
    private void makeUneven(SplittableRandom random) {
        double[] slowness = IntStream.range(0, WORKERS).mapToDouble(_ -> 1).toArray();
        random.ints(0, WORKERS)
                .distinct()
                .limit(SLOW_MACHINES)
                .forEach(slow -> slowness[slow] = random.nextDouble(2, 3.5));
        for (int index = 0; index < WORKERS; index++) {
            Machine machine = night.machine(index);
            machine.processor.scaleSpeed(1 / slowness[index], night.simulation.events.micros());
            machine.in.bytesPerSecond = LINK_BYTES_A_SECOND / slowness[index];
            machine.out.bytesPerSecond = LINK_BYTES_A_SECOND / slowness[index];
            // Blocks that spill stay in the page cache.
            machine.disk.bytesPerSecond = 2e9;
        }
    }

    /**
     * Two pairs of workers go silent, two pairs get notice, and the leader goes silent. New workers come after 90 s.
     *
     * @param seconds on the close's clock: of the first silent pair, the first with notice, the other two, and the leader
     */
    FullClose worst(double... seconds) {
        for (int index = 0; index < WORKERS / 2; index++) {
            int victim = index;
            boolean isSilent = index / 2 % 2 == 0;
            night.at(seconds[index / 2] - ADMISSION_SECONDS, s -> {
                if (isSilent) {
                    s.machine(victim).destroy();
                } else {
                    s.faults.drain(s.worker(victim), Faults.FOR_GOOD);
                }
            });
            night.at(90 - ADMISSION_SECONDS, s -> s.simulation.addMachine());
        }
        night.at(seconds[4] - ADMISSION_SECONDS, s -> s.faults.pause(s.leader(), Faults.FOR_GOOD));
        return this;
    }

    /** Runs it, and returns when it was published. */
    double seconds() {
        return ADMISSION_SECONDS + night.run().seconds();
    }

    /** Those that have a slot or wait for one, as far as a leader knows. */
    List<AttemptView> liveAttempts() {
        SimulatedCoordinator leader = night.leader();
        SimulatedLeadership leadership = leader == null ? null : leader.leadership;
        return leadership == null
                ? List.of()
                : night.simulation.consensus.view().run(night.run.key).stream()
                        .flatMap(run -> leadership.timeline(run.id()).stream())
                        .filter(attempt -> attempt.endedMillis() < 0 && attempt.storingMillis() < 0)
                        .toList();
    }

    double clock() {
        return ADMISSION_SECONDS + night.simulation.events.seconds() - night.run.submittedSeconds;
    }
}
