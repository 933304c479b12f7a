package reckon.coordinator.planning;

import java.util.List;
import java.util.SortedMap;
import java.util.function.Function;
import reckon.input.delivery.InputFiles;
import reckon.plan.Source;
import reckon.plan.StagePlan;
import reckon.planner.PlanOptions;

/**
 * What has arrived of a pipeline's input, pinned as a run would pin it.
 *
 * @param sources each with its stable scan, if it can have one
 * @param checksums by path, those that lie beside the files
 * @param plan reads samples, and gives the stages that a run over these files would have on a cluster
 * @param release gives back the room that its files take in the heap
 */
public record Arrived(
        List<Source> sources,
        SortedMap<String, String> checksums,
        InputFiles input,
        Function<PlanOptions.Cluster, StagePlan> plan,
        Runnable release)
        implements AutoCloseable {
    public Arrived(
            List<Source> sources,
            SortedMap<String, String> checksums,
            InputFiles input,
            Function<PlanOptions.Cluster, StagePlan> plan) {
        this(sources, checksums, input, plan, () -> {});
    }

    Arrived holding(FileRoom.Share room) {
        return new Arrived(sources, checksums, input, plan, room::close);
    }

    @Override
    public void close() {
        release.run();
    }
}
