package reckon.schedule;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import reckon.exchange.Checkpoint;
import reckon.plan.Lists;
import reckon.protocol.NamedStage;
import reckon.protocol.Order;
import reckon.protocol.Report;
import reckon.protocol.Result;
import reckon.schedule.policy.CheckpointPrice;
import reckon.schedule.policy.CheckpointPrice.Occasion;

/**
 * Has the workers store the blocks of a run's {@link Cut}, and stores the results of the stages before it, which then need not
 * run again. No task waits for any of this.
 */
final class Checkpoints {
    private static final int TURN_MILLIS = 100;
    private static final int TASKS_A_MILLISECOND = 50;

    /** Between the uploads of one worker, and between those of the leader, so that bundles are few. */
    private static final long PAUSE_MILLIS = 1_000;

    private static final long PAUSE_AFTER_FAILURE_MILLIS = 5_000;

    /** By then the order or its answer was lost. */
    private static final long ANSWER_MILLIS = 60_000;

    /** What a run that has ended may still ask of each worker. */
    private static final long LAST_UPLOADS_MILLIS = 10_000;

    /** An upload of the {@link SafetyNet} ends with the task that passes this, so that it is soon out of the way. */
    private static final long NET_UPLOAD_BYTES = 48 << 20;

    private record Upload(List<Task> tasks, long sinceMillis) {}

    private final Run run;
    private final StoredWork work;
    private final SafetyNet net;
    private final Pace pace = new Pace(TASKS_A_MILLISECOND);
    private final int things;
    private final long begunMillis;
    private final Map<Member, List<Upload>> uploads = new LinkedHashMap<>();
    private final Map<Member, Long> restsUntilMillis = new HashMap<>();
    private final Set<StageState> noted = new LinkedHashSet<>();
    private long nextResultsMillis;
    private long nextTallyMillis;

    Checkpoints(Run run, StoredWork work) {
        this.run = run;
        this.work = work;
        net = new SafetyNet(run);
        // A cut looks at each task, and quickly at each pair of stages.
        things = TURN_MILLIS * TASKS_A_MILLISECOND
                + run.stages.stream()
                        .mapToInt(stage -> stage.tasks.size() + stage.id / TASKS_A_MILLISECOND)
                        .sum();
        begunMillis = run.now;
    }

    void tick() {
        long elapsedMillis = run.now - begunMillis;
        if (elapsedMillis < CheckpointPrice.LEAST_RUN_MILLIS
                || !pace.takeTurn(things, run.now)
                || run.workedMillis() < CheckpointPrice.LEAST_RUN_MILLIS) {
            return;
        }
        if (run.now >= nextTallyMillis) {
            nextTallyMillis = run.now + Math.max(CheckpointPrice.LEAST_RUN_MILLIS, elapsedMillis / 20);
            run.tallies.keepIn(work);
        }
        if (!hasNames()) {
            return;
        }
        List.copyOf(uploads.keySet()).stream()
                .filter(member ->
                        uploadsOf(member).stream().anyMatch(upload -> run.now - upload.sinceMillis() > ANSWER_MILLIS))
                .forEach(this::forget);
        net.update();
        var cut = new Cut(run, Occasion.RUNNING, net);
        List<StageState> chosen = cut.stages();
        for (StageState stage : chosen) {
            unstored(stage).forEach((member, held) -> {
                if (run.now >= restsUntilMillis.getOrDefault(member, Long.MIN_VALUE)) {
                    if (cut.isCheap(stage)) {
                        storeAtOnce(member, held, cut);
                    } else {
                        storeBesideTheRun(member, held);
                    }
                }
            });
        }
        if (run.now >= nextResultsMillis) {
            nextResultsMillis = run.now + PAUSE_MILLIS;
            keepResults(cut, chosen);
        }
    }

    private void storeAtOnce(Member member, List<Task> held, Cut cut) {
        StageState stage = held.getFirst().stage;
        // One task that is missing would need all of the stage's input.
        boolean isLastCall = stage.isComplete();
        if (uploadsOf(member).size() < streamsOf(member)
                && (isLastCall
                        || CheckpointPrice.isWorthARequest(cut.behindMillis(stage, held.size()), Occasion.RUNNING))) {
            begin(member, held, PAUSE_MILLIS);
        }
    }

    /**
     * One connection would not carry a large stage in time. But the run's own files have the connections first, and after its last task
     * little is left to lose.
     */
    private void storeBesideTheRun(Member member, List<Task> held) {
        if (uploadsOf(member).size() + member.storing < streamsOf(member)
                && !run.stages.stream().allMatch(StageState::isComplete)) {
            int count = 0;
            for (long bytes = 0; count < held.size() && bytes < NET_UPLOAD_BYTES; count++) {
                bytes += Adoption.bytesOf(Digests.resultOf(held.get(count)));
            }
            boolean isLastCall = held.getFirst().stage.isComplete();
            begin(member, held.subList(0, count), isLastCall ? 0 : PAUSE_MILLIS / streamsOf(member));
        }
    }

    private static int streamsOf(Member member) {
        return Math.clamp(member.info.slots() / 2, 1, Checkpoint.MOST_AT_ONCE);
    }

    private List<Upload> uploadsOf(Member member) {
        return uploads.getOrDefault(member, List.of());
    }

    private void begin(Member member, List<Task> tasks, long pauseMillis) {
        uploads.computeIfAbsent(member, _ -> new ArrayList<>()).add(new Upload(tasks, run.now));
        restsUntilMillis.put(member, run.now + pauseMillis);
        ask(member, tasks);
    }

    private boolean hasNames() {
        return run.stages.stream().anyMatch(stage -> stage.named != null);
    }

    /** The run ends unfinished. Its workers have these orders before they hear of that. */
    void salvage() {
        if (!hasNames() || run.tallies.total().taskMillis() < CheckpointPrice.LEAST_RUN_MILLIS) {
            return;
        }
        var cut = new Cut(run, Occasion.ENDING, net);
        List<StageState> chosen = cut.stages();
        Map<Member, Double> spentMillis = new HashMap<>();
        for (StageState stage : chosen) {
            unstored(stage).forEach((member, held) -> {
                long bytes = held.stream()
                        .mapToLong(task -> Adoption.bytesOf(Digests.resultOf(task)))
                        .sum();
                double millis = spentMillis.getOrDefault(member, 0.0) + run.checkpointPrice.millis(bytes);
                if (millis <= LAST_UPLOADS_MILLIS) {
                    spentMillis.put(member, millis);
                    ask(member, held);
                }
            });
        }
        keepResults(cut, chosen);
    }

    /** By their holders. */
    private Map<Member, List<Task>> unstored(StageState stage) {
        Map<Member, List<Task>> byHolder = new LinkedHashMap<>();
        for (Task task : stage.tasks) {
            if (task.stored == null && !task.isUploading && task.canBeStored()) {
                Member holder = task.wholeHolder().orElseThrow().member();
                if (holder.takesOrders()) {
                    byHolder.computeIfAbsent(holder, _ -> new ArrayList<>()).add(task);
                }
            }
        }
        return byHolder;
    }

    private void ask(Member member, List<Task> held) {
        held.forEach(task -> task.isUploading = true);
        long[] attempts = held.stream()
                .mapToLong(task -> task.wholeHolder().orElseThrow().attempt())
                .toArray();
        run.members.send(
                member, new Order.Store(run.name, Objects.requireNonNull(held.getFirst().stage.named), attempts));
    }

    private void keepResults(Cut cut, List<StageState> chosen) {
        List<StageState> stages = cut.upTo(chosen);
        if (noted.addAll(stages)) {
            work.note(cut.sparedMillis(List.copyOf(noted)));
        }
        for (StageState stage : stages) {
            NamedStage named = Objects.requireNonNull(stage.named);
            List<Result> results = new ArrayList<>();
            for (Task task : stage.tasks) {
                // A worker stores the result with the blocks.
                boolean isLeftToItsWorker = task.isUploading || task.stored != null;
                if (task.finished != null && !task.isRecorded && !isLeftToItsWorker) {
                    task.isRecorded = true;
                    results.add(task.finished);
                }
            }
            if (!results.isEmpty()) {

                work.keep(named, Lists.map(results, named::withoutIds));
            }
        }
    }

    void stored(Member member, Report.Stored report) {
        StageState stage = run.stages.get(report.stage().id());
        String place = report.place();
        if (place != null) {
            run.checkpointPrice.uploaded(report.bytes(), report.millis());
            stage.storedBytes += report.bytes();
            stage.storedTasks += report.tasks().length;
            run.hasStoredWork = true;
            for (int index : report.tasks()) {
                stage.tasks.get(index).stored = new Order.Restore(report.stage(), place);
            }
        }
        // A worker that has none of the tasks says so at once.
        uploadsOf(member).reversed().stream()
                .filter(upload -> upload.tasks().stream()
                        .anyMatch(task -> task.stage.equals(stage)
                                && (report.tasks().length == 0 || task.index == report.tasks()[0])))
                .findFirst()
                .ifPresent(upload -> ended(member, upload, place == null && report.tasks().length > 0));
    }

    private void ended(Member member, Upload upload, boolean hasFailed) {
        uploadsOf(member).remove(upload);
        for (Task task : upload.tasks()) {
            task.isUploading = false;
            task.lacksBlocks = !hasFailed && task.stored == null;
        }
        if (hasFailed) {
            restsUntilMillis.put(member, run.now + PAUSE_AFTER_FAILURE_MILLIS);
        }
    }

    /** No answer is to be expected from the worker. */
    void forget(Member member) {
        uploadsOf(member).forEach(upload -> upload.tasks().forEach(task -> task.isUploading = false));
        uploads.remove(member);
    }
}
