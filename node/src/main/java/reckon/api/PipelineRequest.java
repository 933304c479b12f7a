package reckon.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.plan.ExpectedFile;
import reckon.plan.Mounts;
import reckon.plan.Priority;
import reckon.plan.Project;
import reckon.plan.ReckonException;
import reckon.plan.index.IndexHistory;
import reckon.planner.Rule;
import tools.jackson.databind.node.ObjectNode;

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
 * @param dryRun whether it is a trial, whose {@code key} only shows which paths would find its tables
 * @param mounts by the first name of a path, where it is read instead of under {@code input}
 * @param dropKeys whether a replacement may release keys that later runs saw as claimed
 * @param allowStale whether it may read tables that were computed from a run which has since been replaced
 * @param readReplaced whether an exact key may read a run that has been replaced
 * @param project whose runs, series and indexes it meets
 * @param exclude globs of input files to leave out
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
        SortedMap<String, Long> lastSeen,
        Boolean dryRun,
        String priority,
        SortedMap<String, String> mounts,
        Boolean dropKeys,
        Boolean allowStale,
        Boolean readReplaced,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) String project,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> exclude) {
    /** The input of a request that may read no file. Nothing can lie under it. */
    public static final String NO_INPUT = "/dev/null";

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
        dropKeys = Objects.requireNonNullElse(dropKeys, false);
        allowStale = Objects.requireNonNullElse(allowStale, false);
        readReplaced = Objects.requireNonNullElse(readReplaced, false);
        dryRun = Objects.requireNonNullElse(dryRun, false);
        project = Objects.requireNonNullElse(project, Project.NONE);
        priority =
                Priority.parse(Objects.requireNonNullElse(priority, "normal")).text();
        file = Objects.requireNonNullElse(file, "pipeline");
        variables = Objects.requireNonNullElseGet(variables, TreeMap::new);
        mounts = Objects.requireNonNullElseGet(mounts, TreeMap::new);
        mounts.forEach(Mounts::check);
        exclude = Objects.requireNonNullElse(exclude, List.of());
        for (String glob : exclude) {
            if (glob == null
                    || glob.isEmpty()
                    || glob.indexOf('\0') >= 0
                    || glob.startsWith("/")
                    || glob.contains("://")) {
                throw new ReckonException(
                        ReckonException.Kind.USAGE, "--exclude takes a path or glob relative to --input");
            }
        }
        lastSeen = Objects.requireNonNullElseGet(lastSeen, TreeMap::new);
        timeZone = Objects.requireNonNullElse(timeZone, "UTC");
        plan = Objects.requireNonNullElse(plan, "auto");
        without = Objects.requireNonNullElse(without, List.of());
        expect = Objects.requireNonNullElse(expect, List.of());
        edges = Objects.requireNonNullElse(edges, "auto");
    }

    /** What its paths are relative to, as in {@link Mounts#root}. */
    public String root() {
        return new Mounts(input, mounts, exclude).root();
    }

    public PipelineRequest excluding(List<String> more) {
        ObjectNode fields = ApiJson.MAPPER.valueToTree(this);
        more.forEach(fields.withArrayProperty("exclude")::add);
        return ApiJson.MAPPER.convertValue(fields, PipelineRequest.class);
    }

    public PipelineRequest in(String owner) {
        return owner.equals(project)
                ? this
                : ApiJson.MAPPER.convertValue(
                        ApiJson.MAPPER.<ObjectNode>valueToTree(this).put("project", owner), PipelineRequest.class);
    }

    /** Whether it may use the work that other runs have stored, and store its own for them. */
    public boolean reuses() {
        return !plan.equals("naive") && !without.contains(Rule.REUSE.label());
    }

    /** The key whose run it repeats, if there is one. */
    public @Nullable String usedKey() {
        return dryRun ? null : key;
    }

    /** The fields by which it sets aside a guard against a second bill, a lost or stale bill, or a gap. */
    public List<String> overrides() {
        return Stream.of(
                        again ? "again" : "",
                        allowDuplicates ? "allow_duplicates" : "",
                        allowGaps ? "allow_gaps" : "",
                        allowStale ? "allow_stale" : "",
                        dropKeys ? "drop_keys" : "",
                        replaces != null ? "replaces" : "")
                .filter(field -> !field.isEmpty())
                .toList();
    }

    public IndexHistory.Waivers waivers() {
        return new IndexHistory.Waivers(allowDuplicates, again, dropKeys, allowStale, readReplaced);
    }
}
