package reckon.schedule;

import java.util.List;

/** @param progress from 0 to 1, by the estimated time of the finished tasks */
public record RunView(double progress, String waitingFor, List<StageView> stages, RunFigures figures) {
    /**
     * @param redoing finished tasks whose output was lost and is needed
     * @param reused finished tasks that were not computed, since they were stored
     * @param stored those whose blocks this leader has had stored
     */
    public record StageView(
            int id,
            String name,
            int tasks,
            int finished,
            int running,
            int redoing,
            int reused,
            int stored,
            long storedBytes) {}

    public RunView withWaitingFor(String other) {
        return new RunView(progress, other, stages, figures);
    }
}
