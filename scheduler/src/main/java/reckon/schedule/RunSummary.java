package reckon.schedule;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import reckon.plan.Edge;
import reckon.plan.Plural;
import reckon.protocol.Order;
import reckon.protocol.RunShape.Spread;
import reckon.schedule.AttemptView.State;

/** A run's state for people. */
final class RunSummary {
    static final String WORKERS = "workers";

    private RunSummary() {}

    static RunView view(Run run, String waitingFor) {
        double all = 0;
        double done = 0;
        for (StageState stage : run.stages) {
            all += stage.estimatedSeconds();
            done += stage.estimatedSeconds() * stage.finished / Math.max(1, stage.tasks.size());
        }
        int[] running = new int[run.stages.size()];
        run.live.stream().map(attempt -> attempt.task).distinct().forEach(task -> running[task.stage.id]++);
        List<RunView.StageView> stages = run.stages.stream()
                .map(stage -> new RunView.StageView(
                        stage.id,
                        stage.stage.name(),
                        stage.tasks.size(),
                        stage.finished - stage.storing,
                        running[stage.id],
                        stage.redoing(),
                        stage.reused(),
                        stage.storedTasks,
                        stage.storedBytes))
                .toList();
        return new RunView(all == 0 ? 1 : Math.min(1, done / all), waitingFor, stages, figures(run));
    }

    /** What holds up a run that has workers for its tasks. */
    static String waitingFor(Run run) {
        for (Attempt attempt : run.live) {
            if (attempt.task.live.stream().allMatch(each -> each.hangs(run.now))) {
                return attempt.task + ", which hangs on worker " + attempt.member.info.id();
            }
        }
        for (StageState stage : run.stages) {
            int redoing = stage.redoing();
            if (redoing > 0) {
                return Plural.of(redoing, "task") + " of " + stage + " whose output was lost";
            }
        }
        return run.stages.stream()
                .filter(stage -> stage.open && !stage.isReadable())
                .max(Comparator.comparingDouble(stage -> stage.wanted * stage.stage.taskSeconds()))
                .map(stage -> stage.isComplete()
                        ? "agreement on " + stage
                        : (stage.tasks.size() == 1 ? "the task" : stage.wanted + " of " + stage.tasks.size() + " tasks")
                                + " of " + stage + whereLast(stage))
                .orElse(
                        run.stages.stream().anyMatch(stage -> stage.storing > 0)
                                ? "the warehouse to take the last files"
                                : "publication");
    }

    private static String whereLast(StageState stage) {
        return stage.wanted > 1
                ? ""
                : stage.tasks.stream()
                        .flatMap(task -> task.live.stream())
                        .findFirst()
                        .map(attempt -> ", on worker " + attempt.member.info.id())
                        .orElse("");
    }

    static RunFigures figures(Run run) {
        Order.Tally total = run.tallies.total();
        long usefulMillis = 0;
        for (Attempt attempt : run.attempts.values()) {
            boolean isFirst = attempt.state == State.FINISHED || (attempt.isLive() && !attempt.redo);
            // A new leader cannot know that the blocks which it restores were lost, but by the time that went into
            // them.
            if (isFirst && !(attempt.restores && sparedMillis(run, attempt.task) > 0)) {
                usefulMillis += attempt.workedMillis(run.now);
            }
        }
        for (StageState stage : run.stages) {
            for (Task task : stage.tasks) {
                usefulMillis += sparedMillis(run, task);
            }
        }
        long redoneMillis = Math.max(0, total.taskMillis() - total.speculativeMillis() - usefulMillis);
        long durableBytes = 0;
        for (int edge = 0; edge < run.edgeBytes.length; edge++) {
            durableBytes += run.edge(edge).mode() == Edge.Mode.DURABLE ? run.edgeBytes[edge] : 0;
        }

        return new RunFigures(
                run.rounds,
                waits(run),
                inputRows(run),
                run.shuffledBytes,
                durableBytes,
                run.stages.stream().mapToInt(stage -> stage.tasks.size()).sum(),
                total.attempts(),
                total.taskMillis() / 1000.0,
                redoneMillis / 1000.0,
                total.speculativeMillis() / 1000.0,
                run.fetches.bytes(),
                run.fetches.reusedFiles(run.request.plan().sources()));
    }

    private static long sparedMillis(Run run, Task task) {
        return task.origin == null ? 0 : run.tallies.sparedMillis(task.origin);
    }

    /** A source that several stages scan counts once, so that the figure does not depend on the plan. */
    private static long inputRows(Run run) {
        long[] bySource = new long[run.request.plan().sources().size()];
        for (StageState stage : run.stages) {
            stage.stage.source().ifPresent(source -> bySource[source] = Math.max(bySource[source], stage.inputRows));
        }
        return Arrays.stream(bySource).sum();
    }

    private static int waits(Run run) {
        int[] waits = new int[run.stages.size()];
        int longest = 0;
        for (StageState stage : run.stages) {
            for (int edge : stage.shape.inputs()) {
                StageState producers = run.producerOf(edge);
                boolean flows = run.edge(edge).spread() == Spread.FORWARD && producers.items == 0;
                waits[stage.id] = Math.max(waits[stage.id], waits[producers.id] + (flows ? 0 : 1));
            }
            longest = Math.max(longest, waits[stage.id]);
        }
        return longest;
    }
}
