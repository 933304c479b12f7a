package reckon.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import reckon.commit.Request;
import reckon.exchange.FoldStep;
import reckon.exchange.Job;
import reckon.ledger.Command;
import reckon.ledger.Run;
import reckon.ledger.Terms;
import reckon.plan.ReckonException;
import reckon.plan.Stage;
import reckon.plan.StagePlan;

/** A cluster and its clients. It is up and idle once it is constructed. */
final class Simulation {
    private static final double START_SECONDS = 2.5;
    private static final double CLIENT_SECONDS = 0.1;
    private static final double NEVER_SECONDS = 1e9;
    private static final double STARVED_SECONDS = 1;
    private static final double STARVED_SPEED = 1.0 / 3;
    /** Long enough for a new leader to end the runs that only workers remember. */
    private static final double CLEAN_UP_SECONDS = 45;

    final Events events = new Events();
    final Network network;
    final SimulatedBucket bucket;
    final Promises promises = new Promises(this);
    final SimulatedWarehouse store = new SimulatedWarehouse(promises);
    final SimulatedShelf shelf = new SimulatedShelf(this);
    final List<Machine> machines = new ArrayList<>();
    final ClusterModel model;

    /** It counts rows. */
    final Machine.Line warehouse;

    final SplittableRandom random;
    final Consensus consensus;

    // For scenarios to set.
    BiConsumer<SimulatedWorker, Job> onStart = (_, _) -> {};
    BiConsumer<SimulatedWorker, Job> onFinish = (_, _) -> {};
    Function<Job, @Nullable ReckonException> taskFailure = _ -> null;
    BiFunction<SimulatedWorker, Job, Upload> upload = (_, _) -> Upload.PROMPT;
    BiFunction<SimulatedWorker, FoldStep, SimulatedFolds.Fate> foldFate = (_, _) -> SimulatedFolds.Fate.ROOM;
    BiFunction<SimulatedCoordinator, Request<?>, Passage> passage = (_, _) -> Passage.PROMPT;
    Consumer<String> log = _ -> {};
    double rejectedShare;
    boolean storesWork;

    /** Tasks begin early if it is a bucket. */
    String input = "";

    int begunEarly;
    int droppedEarly;

    /** What workers take their memory for blocks to be, as they decide whether to push an edge. */
    long withholdsBeyondBytes;
    /** What the calendar has gained on the steady clock. */
    long clockAheadMillis;
    /** Of every run, or 0. */
    long deadlineMillis;
    /** How often a client submits a failed key again. */
    int resubmissions;
    /** A client gives up at the failure of a run that was admitted from this time on. */
    long forgivingUntilMillis;

    /** A real clock, for an experiment that measures what the scheduler's own code costs. */
    LongSupplier stopwatchNanos = () -> 0;

    long schedulerNanos;
    /** The time of all tasks that ran to their end. */
    double workedSeconds;

    /** The input that tasks found folded already. */
    long foldedBytes;

    private final Map<String, Submission> byKey = new LinkedHashMap<>();
    private final Map<String, Submission> byRunId = new HashMap<>();
    private final int zones;
    private int undecided;
    private int lives;

    Simulation(ClusterModel model, long seed) {
        this(model, seed, 1);
    }

    /** @param zones into which the machines are dealt in turn */
    Simulation(ClusterModel model, long seed, int zones) {
        this.zones = zones;
        this.model = model;
        this.withholdsBeyondBytes = model.keptBlockBytes();
        this.network = new Network(events, model.overheads());
        this.bucket = new SimulatedBucket(model.overheads());
        this.warehouse = new Machine.Line(model.overheads().storeRowsPerSecond());
        this.random = new SplittableRandom(seed);
        this.consensus = new Consensus(this);
        consensus.start();
        for (int machine = 0; machine < model.machines(); machine++) {
            addMachine();
        }
        for (int slow = 0; slow < Math.round(model.slowShare() * model.machines()); slow++) {
            machines.get(random.nextInt(machines.size())).slowness = ClusterModel.SLOW_FACTOR;
        }
        events.runUntil(() -> false, START_SECONDS);
    }

    void addMachine() {
        var machine = new Machine("m" + machines.size(), model.coresPerMachine(), model);
        machine.zone = zones > 1 ? "z" + machines.size() % zones : null;
        machines.add(machine);
        if (model.overheads().speedSpread() > 1) {
            machine.processor.scaleSpeed(
                    Math.pow(model.overheads().speedSpread(), random.nextDouble(-0.5, 0.5)), events.micros());
        }
        if (model.overheads().starvedShare() > 0) {
            starveNowAndThen(machine.processor);
        }
        for (int worker = 0; worker < model.workersPerMachine(); worker++) {
            startWorker(machine, machine.name + "w" + worker, null);
        }
    }

    /** Destroys machines at random for as long as the simulation runs. A new machine joins for each. */
    void destroyAtRate(double perWorkerHour, double replaceSeconds) {
        if (perWorkerHour <= 0) {
            return;
        }
        double meanSeconds = 3600 / (perWorkerHour * model.workers());
        events.after(Math.min(NEVER_SECONDS, meanSeconds * random.nextExponential()), () -> {
            List<Machine> standing =
                    machines.stream().filter(machine -> !machine.destroyed).toList();
            if (!standing.isEmpty()) {
                standing.get(random.nextInt(standing.size())).destroy();
                events.after(replaceSeconds, this::addMachine);
            }
            destroyAtRate(perWorkerHour, replaceSeconds);
        });
    }

    private void starveNowAndThen(Processor processor) {
        double fedSeconds = STARVED_SECONDS * (1 / model.overheads().starvedShare() - 1);
        events.after(fedSeconds * random.nextExponential(), () -> {
            processor.scaleSpeed(STARVED_SPEED, events.micros());
            events.after(STARVED_SECONDS * random.nextExponential(), () -> {
                processor.scaleSpeed(1 / STARVED_SPEED, events.micros());
                starveNowAndThen(processor);
            });
        });
    }

    /** @param address null for one that no worker has had */
    void startWorker(Machine machine, String id, @Nullable String address) {
        var worker = new SimulatedWorker(id, address == null ? id + ":" + lives++ : address, machine, this);
        machine.workers.add(worker);
        network.attach(worker);
    }

    List<SimulatedWorker> workers() {
        return machines.stream()
                .flatMap(machine -> machine.workers.stream())
                .filter(Node::isAlive)
                .toList();
    }

    Submission submit(StagePlan plan, boolean drawsNumbers) {
        return submit(plan, drawsNumbers, TaskModel.SERIES, Terms.NORMAL);
    }

    Submission submit(StagePlan plan, boolean drawsNumbers, String series, Terms terms) {
        var submission = new Submission("night" + byKey.size(), plan, drawsNumbers, series, terms, events.seconds());
        byKey.put(submission.key, submission);
        undecided++;
        int files = plan.sources().stream()
                .mapToInt(source -> source.files().size())
                .sum();
        double admissionSeconds = model.overheads().admissionSeconds(files);
        if (admissionSeconds == 0) {
            follow(submission, "");
        } else {
            events.after(admissionSeconds, () -> follow(submission, ""));
        }
        return submission;
    }

    /** What a client does: repeats its key until it learns the outcome. */
    private void follow(Submission submission, String failedRunId) {
        if (submission.isPublished()) {
            return;
        }
        Run run = consensus.view().run(submission.key).orElse(null);
        if (run != null && (run.state() == Run.State.VOID || run.state() == Run.State.PUBLISHED)) {
            submission.isGivenUp = true;
            undecided--;
            return;
        }
        boolean hasFailed = run != null && run.state() == Run.State.FAILED;
        if (run != null && hasFailed && !run.id().equals(failedRunId)) {
            submission.failures.add(run.result().error());
            if (submission.failures.size() > resubmissions || run.admittedAtMillis() >= forgivingUntilMillis) {
                undecided--;
                return;
            }
        }
        SimulatedCoordinator leader = consensus.leader();
        if (leader != null && (run == null || hasFailed)) {
            var admit = new Command.Admit(
                    submission.key,
                    submission.key,
                    submission.drawsNumbers,
                    events.millis(),
                    deadlineMillis,
                    new byte[0],
                    submission.profile(),
                    List.of(),
                    submission.terms);
            leader.handle(() -> leader.submit(admit));
        }
        events.after(CLIENT_SECONDS, () -> follow(submission, run != null && hasFailed ? run.id() : failedRunId));
    }

    /** Returns whether every key was published, or given up by its client, in time. */
    boolean finish(double limitSeconds) {
        return events.runUntil(() -> undecided == 0, limitSeconds);
    }

    /** Once all runs have ended and all faults are mended, the workers must let go of everything. */
    void checkScratchIsCollected() {
        for (int second = 0; second < CLEAN_UP_SECONDS; second++) {
            if (workers().stream()
                    .allMatch(worker -> worker.runs.isEmpty() && worker.store.pages == 0 && worker.folds.held == 0)) {
                return;
            }
            events.runUntil(() -> false, 1);
        }
        throw new BrokenPromise("Workers still hold pages, folds or runs after the last run has ended");
    }

    Submission running(Run run) {
        return byRunId.computeIfAbsent(run.id(), _ -> Objects.requireNonNull(byKey.get(run.key())));
    }

    Submission submissionOf(String runId) {
        return Objects.requireNonNull(byRunId.get(runId));
    }

    void published(Submission submission) {
        submission.seconds = events.seconds() - submission.submittedSeconds;
        undecided--;
    }

    double taskSeconds(Stage stage) {
        double sigma = Math.sqrt(Math.log1p(model.taskVariation() * model.taskVariation()));
        return meanSeconds(stage) * Math.exp(sigma * random.nextGaussian() - sigma * sigma / 2);
    }

    double meanSeconds(Stage stage) {
        return model.taskFactor() * model.overheads().taskShare() * stage.taskSeconds();
    }
}
