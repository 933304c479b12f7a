package reckon.acceptance.fuzz;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import reckon.task.Kernel;

/** Judges many seeds on several threads, and prints each fault as it is found. */
final class Campaign {
    private static final int SEEDS_PER_DATASET = 50;
    /** Shrinking takes some forty runs, and a common fault needs only a few examples. */
    private static final int MOST_SHRUNK = 100;

    private final SortedMap<Judge.Outcome, Integer> outcomes = new TreeMap<>();
    private final SortedMap<String, Integer> seen = new TreeMap<>();
    private final List<String> faults = new ArrayList<>();

    private final Engine.Mode mode;

    private Campaign(Engine.Mode mode) {
        this.mode = mode;
    }

    /** The input of a faulty seed stays in the folder. */
    static Campaign run(List<Long> seeds, int threads, Path folder) throws InterruptedException, ExecutionException {
        return run(Engine.Mode.PLAIN, seeds, threads, folder);
    }

    static Campaign run(Engine.Mode mode, List<Long> seeds, int threads, Path folder)
            throws InterruptedException, ExecutionException {
        Campaign campaign = new Campaign(mode);
        Queue<List<Long>> groups = new ConcurrentLinkedQueue<>(seeds.stream()
                .collect(Collectors.groupingBy(seed -> seed / SEEDS_PER_DATASET, TreeMap::new, Collectors.toList()))
                .values());
        List<Callable<Boolean>> workers = IntStream.range(0, threads)
                .<Callable<Boolean>>mapToObj(thread -> () -> campaign.work(groups, folder, thread))
                .toList();
        try (ExecutorService pool = Executors.newFixedThreadPool(
                threads, Thread.ofPlatform().stackSize(Kernel.STACK_BYTES).factory())) {
            for (Future<Boolean> worker : pool.invokeAll(workers)) {
                worker.get();
            }
        }
        return campaign;
    }

    private boolean work(Queue<List<Long>> groups, Path folder, int thread) throws IOException, SQLException {
        try (Engine engine = new Engine(folder.resolve("scratch-" + thread), mode)) {
            for (List<Long> group = groups.poll(); group != null; group = groups.poll()) {
                long dataSeed = group.getFirst() / SEEDS_PER_DATASET;
                Path home = folder.resolve("data-" + dataSeed);
                boolean faulty = false;
                try (Judge judge = new Judge(engine, dataSeed, home)) {
                    for (long seed : group) {
                        Dice dice = new Dice(-seed);
                        if (mode == Engine.Mode.SHELVED && dice.percent(40)) {
                            judge.changeAFile(dice);
                        }
                        faulty |= judge(judge, seed, home, engine);
                    }
                }
                if (!faulty) {
                    FileUtils.deleteDirectory(home.toFile());
                }
            }
            synchronized (this) {
                engine.seen().forEach((name, count) -> seen.merge(name, count, Integer::sum));
            }
            return true;
        }
    }

    private boolean judge(Judge judge, long seed, Path home, Engine engine) throws IOException {
        RandomPipeline pipeline = RandomPipeline.of(seed, judge.data());
        Dice dice = new Dice(Long.reverse(seed) + 1);
        Setting setting = Setting.of(dice);
        Setting drawn = Setting.of(dice);
        Setting other = pipeline.rounds() ? drawn.inflated(setting.inflation()) : drawn;
        Judge.Verdict verdict = judge.judge(pipeline, setting, other);
        if (verdict.outcome() == Judge.Outcome.REFERENCE_FAILS) {
            System.out.println("seed " + seed + " is skipped: " + verdict.detail());
        }
        if (verdict.outcome().isFault()) {
            String reproduction = faults().size() < MOST_SHRUNK
                    ? new Shrinker(judge, pipeline, setting, other, verdict).reproduction()
                    : verdict.detail();
            Files.writeString(home.resolve(seed + ".plan"), engine.lastPlan());
            addFault("seed " + seed + " " + verdict.outcome() + " on " + home.resolve("input") + ": " + reproduction);
        }
        count(verdict.outcome());
        return verdict.outcome().isFault();
    }

    private synchronized void addFault(String fault) {
        System.out.println(fault + "\n");
        faults.add(fault);
    }

    private synchronized void count(Judge.Outcome outcome) {
        outcomes.merge(outcome, 1, Integer::sum);
        if (outcomes.values().stream().mapToInt(Integer::intValue).sum() % 500 == 0) {
            System.out.println(outcomes);
        }
    }

    synchronized List<String> faults() {
        return List.copyOf(faults);
    }

    synchronized int skipped() {
        return outcomes.getOrDefault(Judge.Outcome.REFERENCE_FAILS, 0);
    }

    synchronized List<String> operatorsAndRules() {
        return List.copyOf(seen.keySet());
    }

    @Override
    public synchronized String toString() {
        return outcomes + "\nplans with each operator and rule: " + seen;
    }
}
