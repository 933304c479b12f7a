package reckon.checkpoint;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.ShelfHints;
import reckon.plan.Source;
import reckon.plan.StableScan;
import reckon.plan.StagePlan;
import reckon.planner.PlanOptions;
import reckon.planner.Statistics;
import reckon.planner.revise.Revisable;
import reckon.protocol.NamedStage;
import reckon.work.Name;
import reckon.work.Shelf;
import reckon.work.SourceVersion;

/**
 * What the last plan of a key was made from, once it has stored work. Equal stages do not come by themselves: their tasks depend on
 * the cluster, on the counts of revisions, and on the stored rows, to which the run itself has added. Notes are only estimates.
 *
 * @param hints by each source's {@link Rows}, those that it was planned with
 * @param sparedMillis by their names, what the stored stages took
 */
public record PlanNotes(
        Revisable.Notes planner, SortedMap<String, ShelfHints> hints, SortedMap<String, Long> sparedMillis) {
    private record OfKey(String key) {}

    private record Rows(Name version, @Nullable StableScan stable) {}

    public static PlanNotes of(
            Shelf shelf, String root, StagePlan plan, Revisable revisable, SortedMap<String, Long> sparedMillis) {
        SortedMap<String, ShelfHints> hints = new TreeMap<>();
        for (Source source : plan.sources()) {
            Optional.ofNullable(source.hints()).ifPresent(own -> hints.put(rowsOf(shelf, root, source), own));
        }
        return new PlanNotes(revisable.notes(), hints, sparedMillis);
    }

    private static String rowsOf(Shelf shelf, String root, Source source) {
        return shelf.name(new Rows(SourceVersion.of(shelf, root, source), source.stable()))
                .sha256();
    }

    public void keep(Shelf shelf, String key, Path scratch) {
        new Latest<>(shelf, new OfKey(key), PlanNotes.class).put(this, scratch);
    }

    /** It blocks. */
    public static Optional<PlanNotes> find(Shelf shelf, String key) {
        return new Latest<>(shelf, new OfKey(key), PlanNotes.class).get();
    }

    /** The plan that these notes give, if that leaves less to do than the fresh one of the same pipeline. */
    public Revisable.Plan orBetterThan(
            Revisable.Plan fresh, Shelf shelf, String root, Pipeline pipeline, Statistics sample, PlanOptions options) {
        long freshMillis = spared(namesOf(fresh, shelf, root));
        boolean fits = planner.placing().cluster().memoryBytesPerSlot()
                <= options.cluster().memoryBytesPerSlot();
        if (!fits
                || freshMillis
                        == sparedMillis.values().stream()
                                .mapToLong(Long::longValue)
                                .sum()) {
            return fresh;
        }
        List<Source> sources = Lists.map(
                pipeline.sources(),
                source -> source.hints() == null
                        ? source
                        : source.withHints(hints.getOrDefault(rowsOf(shelf, root, source), source.hints())));
        Revisable.Plan noted = Revisable.plan(pipeline.withSources(sources), sample, options, planner);
        List<NamedStage> names = namesOf(noted, shelf, root);
        // With its old hints a source has fewer stored rows, which only a scan that is spared makes up for.
        boolean losesRows = IntStream.range(0, sources.size())
                .filter(source -> !Objects.equals(
                        sources.get(source).hints(),
                        pipeline.sources().get(source).hints()))
                .anyMatch(source -> !sparesAScanOf(source, noted.planned().plan(), names));
        return spared(names) > freshMillis && !losesRows ? noted : fresh;
    }

    private static List<NamedStage> namesOf(Revisable.Plan plan, Shelf shelf, String root) {
        return StageNames.of(shelf, plan.planned().plan(), root, "", false);
    }

    private long spared(List<NamedStage> stages) {
        return stages.stream()
                .map(NamedStage::name)
                .distinct()
                .mapToLong(name -> sparedMillis.getOrDefault(name, 0L))
                .sum();
    }

    private boolean sparesAScanOf(int source, StagePlan plan, List<NamedStage> names) {
        return names.stream()
                .anyMatch(stage -> sparedMillis.containsKey(stage.name())
                        && plan.stages().get(stage.id()).source().equals(OptionalInt.of(source)));
    }
}
