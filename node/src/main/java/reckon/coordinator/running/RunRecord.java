package reckon.coordinator.running;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import reckon.api.RunDetail;
import reckon.plan.Lists;
import reckon.plan.revise.Made;
import reckon.plan.revise.Revision;
import reckon.planner.explain.Analysis;
import reckon.planner.explain.Explanation;
import reckon.schedule.AttemptView;
import reckon.schedule.RunView;

/** What the scheduler knew of a run at one moment. Turning it into the API's form is left to another thread. */
public record RunRecord(
        Explanation plan,
        List<Revision> revisions,
        List<String> passedOver,
        @Nullable Made made,
        long submittedMillis,
        long takenMillis,
        RunView view,
        List<AttemptView> attempts) {
    public RunDetail detail() {
        List<RunDetail.Attempt> bars = attempts.stream().map(this::bar).toList();
        Map<Integer, List<RunDetail.Attempt>> started = bars.stream()
                .filter(bar -> bar.startMillis() >= 0)
                .collect(Collectors.groupingBy(RunDetail.Attempt::stage));
        List<RunDetail.Stage> stages = view.stages().stream()
                .map(stage -> stage(stage, started.getOrDefault(stage.id(), List.of())))
                .toList();
        List<Analysis.Times> times = Lists.map(
                stages, stage -> new Analysis.Times(stage.startMillis(), stage.endMillis(), stage.taskSeconds()));
        List<Analysis.Stored> stored = Lists.map(
                view.stages(), stage -> new Analysis.Stored(stage.reused(), stage.stored(), stage.storedBytes()));
        return new RunDetail(
                plan,
                made == null ? null : Analysis.of(plan, made, times, stored, revisions, passedOver),
                sinceSubmit(takenMillis),
                stages,
                bars);
    }

    private RunDetail.Stage stage(RunView.StageView stage, List<RunDetail.Attempt> started) {
        long lastEnd =
                started.stream().mapToLong(RunDetail.Attempt::endMillis).max().orElse(-1);
        long workedMillis = started.stream()
                .mapToLong(
                        bar -> (bar.endMillis() < 0 ? sinceSubmit(takenMillis) : bar.endMillis()) - bar.startMillis())
                .sum();
        return new RunDetail.Stage(
                stage.id(),
                stage.name(),
                stage.tasks(),
                stage.finished(),
                stage.running(),
                stage.redoing(),
                started.stream().mapToLong(RunDetail.Attempt::startMillis).min().orElse(-1),
                stage.finished() == stage.tasks() ? lastEnd : -1,
                workedMillis / 1000.0);
    }

    private RunDetail.Attempt bar(AttemptView attempt) {
        return new RunDetail.Attempt(
                attempt.stage(),
                attempt.task(),
                attempt.worker(),
                sinceSubmit(attempt.assignedMillis()),
                sinceSubmit(attempt.startedMillis()),
                sinceSubmit(attempt.endedMillis()),
                attempt.state().name().toLowerCase(Locale.ROOT),
                attempt.copy(),
                attempt.note(),
                sinceSubmit(attempt.storingMillis()));
    }

    private long sinceSubmit(long millis) {
        return millis < 0 ? -1 : Math.max(0, millis - submittedMillis);
    }
}
