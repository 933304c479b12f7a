package reckon.protocol;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import reckon.plan.Json;
import reckon.plan.RunSettings;
import reckon.plan.Source;
import reckon.plan.Split;
import reckon.plan.Stage;
import reckon.plan.StagePlan;
import reckon.plan.StoredFormat;
import tools.jackson.core.type.TypeReference;

/**
 * What tasks need of their run. The leader encodes it once, and only task threads decode it. Files and splits are nearly
 * all of a large plan, and a worker reads few of them, so they are decoded as they are read.
 */
public record Work(StagePlan plan, RunSettings settings) {
    private static final StoredFormat FORMAT = new StoredFormat(1);
    private static final TypeReference<List<Source.PinnedFile>> FILES = new TypeReference<>() {};
    private static final TypeReference<List<List<Split>>> SPLITS = new TypeReference<>() {};

    /** @param bare without files and splits, which follow by source and by stage */
    record Encoded(Work bare, List<PagedList.Encoded> files, List<PagedList.Encoded> splits) {}

    /** Builds the codecs, which would otherwise delay the first task. */
    public static void prepare() {
        Json.prepare(Encoded.class);
    }

    public byte[] encode() {
        return FORMAT.pack(new Encoded(
                with(_ -> List.of(), _ -> List.of()),
                plan.sources().stream()
                        .map(source -> PagedList.encode(source.files()))
                        .toList(),
                plan.stages().stream()
                        .map(stage -> PagedList.encode(stage.splits()))
                        .toList()));
    }

    public static Work decode(byte[] bytes) {
        Encoded encoded = FORMAT.unpack(bytes, Encoded.class, "The run's plan");
        return encoded.bare()
                .with(
                        source -> new PagedList<>(encoded.files().get(source), FILES),
                        stage -> new PagedList<>(encoded.splits().get(stage), SPLITS));
    }

    private Work with(IntFunction<List<Source.PinnedFile>> files, IntFunction<List<List<Split>>> splits) {
        List<Source> sources = IntStream.range(0, plan.sources().size())
                .mapToObj(index -> plan.sources().get(index).withFiles(files.apply(index)))
                .toList();
        List<Stage> stages = plan.stages().stream()
                .map(stage -> new Stage(
                        stage.id(),
                        stage.name(),
                        stage.tasks(),
                        splits.apply(stage.id()),
                        stage.steps(),
                        stage.taskSeconds()))
                .toList();
        return new Work(new StagePlan(sources, stages, plan.edges(), plan.rounds(), plan.tables()), settings);
    }
}
