package reckon.checkpoint;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import reckon.plan.Edge;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.Split;
import reckon.plan.Stage;
import reckon.plan.StagePlan;
import reckon.protocol.NamedStage;
import reckon.work.Name;
import reckon.work.Shelf;
import reckon.work.SourceVersion;

/**
 * Names the stages of a plan by all that their rows depend on, and by nothing that an edit elsewhere or an estimate changes.
 *
 * <p>A stage that makes a choice or draws numbers has no name, and so nothing that reads it has one. Were a reader of
 * {@code random()} stored, half of its tasks could be of one draw and half of the next.
 */
public final class StageNames {
    /** @param run the id of the only run that may use it, or empty */
    private record Parts(String run, int tasks, List<List<Split>> splits, List<Stage.Step> steps) {}

    /** The rows on one of a stage's edges. */
    private record Output(Name stage, int place) {}

    /** Stands for the index of a source or an edge, whose content is given beside it. */
    private static final int NO_ID = -1;

    private final Shelf shelf;
    private final StagePlan plan;
    private final String root;
    private final String runId;
    private final boolean isPrivate;
    private final Map<Integer, Name> versions = new HashMap<>();
    private final Map<Integer, Output> outputs = new HashMap<>();

    private StageNames(Shelf shelf, StagePlan plan, String root, String runId, boolean isPrivate) {
        this.shelf = shelf;
        this.plan = plan;
        this.root = root;
        this.runId = runId;
        this.isPrivate = isPrivate;
    }

    /**
     * The stages that may be stored. It takes time in proportion to the files.
     *
     * @param root what the paths of input are relative to
     * @param isPrivate whether no other run may use any of them
     */
    public static List<NamedStage> of(Shelf shelf, StagePlan plan, String root, String runId, boolean isPrivate) {
        var names = new StageNames(shelf, plan, root, runId, isPrivate);
        List<NamedStage> named = new ArrayList<>();
        for (Stage stage : plan.stages()) {
            if (names.isAFunctionOfItsName(stage)) {
                NamedStage name = names.add(stage);
                // Its files belong to this run, though its rows may be read under its name.
                if (sinks(stage).noneMatch(Stage.Sink.Write.class::isInstance)) {
                    named.add(name);
                }
            }
        }
        return named;
    }

    private boolean isAFunctionOfItsName(Stage stage) {
        return !plan.makesChoice(stage.id())
                && operators(stage).noneMatch(Rel.Numbering.class::isInstance)
                && stage.receives().stream().allMatch(outputs::containsKey);
    }

    private NamedStage add(Stage stage) {
        boolean isOfThisRun = isPrivate || sources(stage).anyMatch(StageNames::isOfOneRun);
        List<String> steps = Lists.map(stage.steps(), Stage.Step::name);
        Name name = shelf.name(
                new Parts(isOfThisRun ? runId : "", stage.tasks(), stage.splits(), stage.steps()),
                part -> withoutIds(part, steps));
        List<Integer> sent = sinks(stage)
                .flatMap(sink -> sink instanceof Stage.Sink.Send(int edge) ? Stream.of(edge) : Stream.empty())
                .toList();
        sent.forEach(edge -> outputs.put(edge, new Output(name, sent.indexOf(edge))));
        List<Integer> received = operators(stage)
                .flatMap(rel -> rel instanceof Rel.Receive receive ? Stream.of(receive.edge()) : Stream.empty())
                .distinct()
                .toList();
        return new NamedStage(
                stage.id(), name.sha256(), received, sent, stage.source().orElse(0));
    }

    /** History is judged anew by each run, and a path on workers' own disks does not say whose copy is meant. */
    private static boolean isOfOneRun(Source source) {
        return source.spec().published()
                || source.files().stream().anyMatch(file -> !file.holders().isEmpty());
    }

    private Object withoutIds(Object part, List<String> steps) {
        return switch (part) {
            case Stage.Step step -> new Stage.Step("", step.body(), step.sinks());
            case Rel.Read read ->
                new Rel.Read(Integer.toString(steps.indexOf(read.step())), read.columns(), read.origins());
            case Rel.Scan scan
            when scan.source() != NO_ID -> List.of(version(scan.source()), new Rel.Scan(NO_ID, scan.columns()));
            case Rel.Lookup lookup
            when lookup.source() != NO_ID ->
                List.of(
                        version(lookup.source()),
                        new Rel.Lookup(lookup.input(), NO_ID, lookup.keys(), lookup.found(), lookup.once()));
            case Rel.Receive receive
            when receive.edge() != NO_ID ->
                List.of(Objects.requireNonNull(outputs.get(receive.edge())), new Rel.Receive(NO_ID, receive.columns()));
            case Stage.Sink.Send(int id) -> {
                Edge edge = plan.edges().get(id);
                yield new Edge(NO_ID, NO_ID, edge.columns(), edge.routing(), edge.partitions(), Edge.Mode.KEEP, 0, 0);
            }
            default -> part;
        };
    }

    private Name version(int source) {
        return versions.computeIfAbsent(
                source, _ -> SourceVersion.of(shelf, root, plan.sources().get(source)));
    }

    private Stream<Source> sources(Stage stage) {
        return operators(stage)
                .flatMap(rel -> switch (rel) {
                    case Rel.Scan scan -> Stream.of(scan.source());
                    case Rel.Lookup lookup -> Stream.of(lookup.source());
                    default -> Stream.empty();
                })
                .map(plan.sources()::get);
    }

    private static Stream<Rel> operators(Stage stage) {
        return stage.steps().stream().flatMap(step -> step.body().operators());
    }

    private static Stream<Stage.Sink> sinks(Stage stage) {
        return stage.steps().stream().flatMap(step -> step.sinks().stream());
    }
}
