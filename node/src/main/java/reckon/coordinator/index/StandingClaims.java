package reckon.coordinator.index;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import reckon.coordinator.Services;
import reckon.coordinator.planning.PublishedView;
import reckon.input.catalog.PublishedFile;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.SourceSpec;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.index.Claims;
import reckon.plan.index.IndexHistory;
import reckon.plan.index.IndexHistory.Held;
import reckon.warehouse.ClaimFiles;

/** Adds the files of claims to what one request sees of earlier runs. It reads them as published sources. */
public final class StandingClaims {
    private static final int PARALLEL_READS = 16;

    private final PublishedView published;
    private final Map<String, Held> byGlob = new ConcurrentHashMap<>();

    public StandingClaims(PublishedView published) {
        this.published = published;
    }

    public IndexHistory history(String index) {
        IndexHistory history = published.history(index);
        Stream.concat(history.standing().stream(), Stream.ofNullable(history.replaced()))
                .filter(held -> held.claims().folder() != null)
                .forEach(held -> byGlob.put(held.claims().glob(), held));
        return history;
    }

    public List<PublishedFile> filesOf(SourceSpec spec) {
        return byGlob.keySet().containsAll(spec.globs())
                ? spec.globs().stream()
                        .map(glob -> Objects.requireNonNull(byGlob.get(glob)))
                        .gather(Gatherers.mapConcurrent(
                                PARALLEL_READS,
                                held -> filesOf(published.warehouse().claims(), held)))
                        .flatMap(List::stream)
                        .toList()
                : published.filesOf(spec);
    }

    /** It reads all of their bytes. */
    static boolean areWhole(Services services, Held held) {
        try {
            if (held.claims().folder() != null) {
                PublishedFile.confirm(
                        services.warehouseAddress(),
                        filesOf(services.warehouse().claims(), held));
            }
            return true;
        } catch (ReckonException e) {
            if (e.kind() != ReckonException.Kind.DATA) {
                throw e;
            }
            return false;
        }
    }

    private static List<PublishedFile> filesOf(ClaimFiles store, Held held) {
        String folder = Objects.requireNonNull(held.claims().folder());
        List<OutputFile> files = store.filesIn(folder)
                .filter(listed -> Claims.rowsIn(listed) == held.claims().count())
                .orElseThrow(() -> PublishedFile.lostClaims(
                        held.run(),
                        folder,
                        "the list of files in " + store.locationOf(folder) + " is missing or damaged"));
        return Lists.map(
                files,
                file -> new PublishedFile(
                        held.run(),
                        Claims.ROOT
                                + folder
                                + file.location().substring(file.location().lastIndexOf('/')),
                        file));
    }
}
