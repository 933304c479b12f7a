package reckon.schedule;

import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import reckon.plan.Lists;
import reckon.schedule.policy.Shares;

/** Measures the workers against each other early in a run's long stages, for their {@link Shares} of its homes. */
final class Paces {
    private static final class Measured {
        final Map<Member, LongSummaryStatistics> millis = new HashMap<>();
        int judgedAtFinished;
    }

    private final Run run;
    private final Map<StageState, Measured> stages = new HashMap<>();
    private SortedMap<String, Integer> shares = new TreeMap<>();

    Paces(Run run) {
        this.run = run;
    }

    void computed(Attempt attempt, long millis) {
        stages.computeIfAbsent(attempt.task.stage, _ -> new Measured())
                .millis
                .computeIfAbsent(attempt.member, _ -> new LongSummaryStatistics())
                .accept(millis);
    }

    /** Those that are not the usual one. A map that it has given never changes. */
    SortedMap<String, Integer> shares() {
        return shares;
    }

    void tick() {
        for (StageState stage : run.stages) {
            Measured measured = stages.get(stage);
            if (measured != null && !stage.isComplete()) {
                judgeIfDue(stage, measured);
            }
        }
    }

    private void judgeIfDue(StageState stage, Measured measured) {
        List<Member> workers =
                run.members.alive().stream().filter(run::isUsable).toList();
        if (Shares.areDue(
                stage.tasks.size(),
                stage.finished,
                measured.judgedAtFinished,
                stage.times.usualSeconds(),
                workers.size(),
                workers.stream().mapToInt(member -> member.info.slots()).sum())) {
            measured.judgedAtFinished = stage.finished;
            var next = Shares.after(shares, Lists.map(workers, member -> doneBy(member, stage, measured)));
            if (!next.equals(shares)) {
                run.note("workers that are not home to the usual share of partitions, in percent: " + next);
                shares = next;
            }
        }
    }

    private Shares.Done doneBy(Member member, StageState stage, Measured measured) {
        LongSummaryStatistics finished = measured.millis.getOrDefault(member, new LongSummaryStatistics());
        LongSummaryStatistics running = run.share(member).live.stream()
                .filter(attempt -> attempt.task.stage.equals(stage) && attempt.isComputing())
                .mapToLong(attempt -> attempt.workedMillis(run.now))
                .summaryStatistics();
        return new Shares.Done(
                member.address,
                member.info.slots(),
                (double) finished.getCount() + (double) running.getCount() / 2,
                (double) (finished.getSum() + running.getSum()));
    }
}
