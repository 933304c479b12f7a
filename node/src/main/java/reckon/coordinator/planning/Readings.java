package reckon.coordinator.planning;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import reckon.input.published.FilterLimits;
import reckon.ledger.PublishedRuns;
import reckon.ledger.Run;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Provenance;
import reckon.plan.PublishedPath;
import reckon.plan.Reading;
import reckon.plan.Rel;
import reckon.plan.TableOutline;
import reckon.plan.index.Claims;
import reckon.planner.driver.ScanFilters;

/** Finds what each table of a pipeline reads of earlier runs. */
public final class Readings {
    private Readings() {}

    /** @param pipeline with its files pinned */
    public static Provenance of(Pipeline pipeline, PublishedRuns published) {
        List<Reading> readings = new ArrayList<>();
        if (Planning.publishedPaths(pipeline.sources()).isEmpty()) {
            return Provenance.of(readings);
        }
        // No source's size may decide what is recorded, since a correction changes that.
        ScanFilters filters = ScanFilters.whateverTheSizes(pipeline);
        tablesBySource(pipeline).forEach((index, tables) -> {
            for (String path :
                    Planning.publishedPaths(List.of(pipeline.sources().get(index)))) {
                FilterLimits limits = new FilterLimits(schemasUnder(published.pathOf(path), published));
                readings.add(Reading.of(path, tables, limits.of(filters.of(index))));
            }
        });
        return Provenance.of(Lists.distinct(readings));
    }

    /** For each source that a table or a check needs, the names of those tables. */
    private static SortedMap<Integer, List<String>> tablesBySource(Pipeline pipeline) {
        Map<String, Set<Integer>> sourcesByStep = new HashMap<>();
        SortedMap<Integer, List<String>> tables = new TreeMap<>();
        for (Pipeline.Step step : pipeline.steps()) {
            Set<Integer> sources = new TreeSet<>();
            collect(step.body(), sourcesByStep, sources);
            sourcesByStep.put(step.name(), sources);
            if (step.role() != Pipeline.Role.VIEW) {
                boolean isTable = step.role() == Pipeline.Role.OUTPUT && !Claims.isTable(step.name());
                sources.forEach(
                        source -> tables.merge(source, isTable ? List.of(step.name()) : List.of(), Lists::join));
            }
        }
        return tables;
    }

    private static void collect(Rel rel, Map<String, Set<Integer>> sourcesByStep, Set<Integer> sources) {
        if (rel instanceof Rel.Scan scan) {
            sources.add(scan.source());
        } else if (rel instanceof Rel.Read read) {
            sources.addAll(sourcesByStep.getOrDefault(read.step(), Set.of()));
        }
        rel.inputs().forEach(input -> collect(input, sourcesByStep, sources));
    }

    /** Replaced runs count too, since an exact key may read one. */
    private static List<String> schemasUnder(PublishedPath path, PublishedRuns published) {
        List<Run> shown =
                published.matching(List.of("ever shown", path.text()), (now, run) -> now.wouldShow(run, path));
        return shown.stream()
                .flatMap(run -> run.profile().contents().stream())
                .filter(table -> path.mayMatchTable(table.table()))
                .map(TableOutline::schema)
                .distinct()
                .toList();
    }
}
