package reckon.api;

import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import reckon.plan.ExpectedFile;
import reckon.plan.ReckonException;
import reckon.plan.index.IndexHistory;

/**
 * A pipeline to run or explain. Only {@code sql} and {@code input} must be given, and {@code key} for a run.
 *
 * @param file the pipeline's name in error messages
 * @param inputOnWorkers whether {@code input} is a folder on each worker's own disk
 * @param deadline an instant in ISO 8601
 * @param failureRate failures in a worker-hour
 * @param replaces the key of the published run that this one corrects
 * @param expect the files that must be there, and no others of their sources
 * @param maxRejects how many bad rows store_rejects may leave out
 * @param allowDuplicates whether its keys may be among other runs' claims
 * @param lastSeen for some series, a number that the caller knows to have been given out
 */
public record PipelineRequest(
        @Nullable String key,
        String file,
        String sql,
        String input,
        boolean inputOnWorkers,
        SortedMap<String, String> variables,
        String timeZone,
        @Nullable Integer expectFiles,
        @Nullable String deadline,
        String plan,
        List<String> without,
        String edges,
        @Nullable Double failureRate,
        boolean allowGaps,
        boolean again,
        @Nullable String replaces,
        List<ExpectedFile> expect,
        @Nullable Long maxRejects,
        Boolean allowDuplicates,
        SortedMap<String, Long> lastSeen) {
    public PipelineRequest {
        if (sql == null || input == null) {
            throw new ReckonException(ReckonException.Kind.USAGE, "the request needs `sql` and `input`");
        }
        if (input.indexOf('\0') >= 0) {
            throw new ReckonException(ReckonException.Kind.USAGE, "`input` has a NUL character, which no path can");
        }
        if (maxRejects != null && maxRejects < 0) {
            throw new ReckonException(ReckonException.Kind.USAGE, "--max-rejects cannot be negative");
        }
        allowDuplicates = Objects.requireNonNullElse(allowDuplicates, false);
        file = Objects.requireNonNullElse(file, "pipeline");
        variables = Objects.requireNonNullElseGet(variables, TreeMap::new);
        lastSeen = Objects.requireNonNullElseGet(lastSeen, TreeMap::new);
        timeZone = Objects.requireNonNullElse(timeZone, "UTC");
        plan = Objects.requireNonNullElse(plan, "auto");
        without = Objects.requireNonNullElse(without, List.of());
        expect = Objects.requireNonNullElse(expect, List.of());
        edges = Objects.requireNonNullElse(edges, "auto");
    }

    public IndexHistory.Waivers waivers() {
        return new IndexHistory.Waivers(allowDuplicates, again);
    }
}
