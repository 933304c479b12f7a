package reckon.api;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A run as clients see it. docs/api.md explains the fields.
 *
 * @param submitted an instant in ISO 8601, as are the deadline and the expected finish
 */
public record RunStatus(
        String key,
        String runId,
        String state,
        double progress,
        @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable String waitingFor,
        @Nullable String error,
        @Nullable String output,
        String submitted,
        @Nullable String deadline,
        @Nullable String expectedFinish,
        SortedMap<String, Numbers> series,
        int rounds,
        int logEntries,
        @Nullable String replaces,
        @Nullable String replacedBy,
        boolean retired,
        boolean refused,
        String priority,
        int yields,
        boolean trial,
        @Nullable String expires,
        @Nullable String findings,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> unprotected,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> stale,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> madeStale,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> warnings,
        @JsonUnwrapped Figures figures) {
    @JsonIgnore
    public boolean isLate() {
        return deadline != null
                && expectedFinish != null
                && Instant.parse(expectedFinish).isAfter(Instant.parse(deadline));
    }

    public record Numbers(
            long first, long last, @JsonProperty("new") boolean created) {}

    /** The ledger and the warehouse store these as a run's summary, so fields may be added but never renamed. */
    public record Figures(
            double seconds,
            int inputFiles,
            long inputRows,
            int waits,
            long shuffledBytes,
            long durableBytes,
            int tasks,
            int attempts,
            double taskSeconds,
            double redoneSeconds,
            double speculativeSeconds,
            @Nullable Long fetchedBytes,
            @Nullable Integer reusedFiles,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> covers,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) SortedMap<String, Long> warningRows) {
        public static final Figures NONE =
                new Figures(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0L, 0, List.of(), new TreeMap<>());

        public Figures {
            fetchedBytes = Objects.requireNonNullElse(fetchedBytes, 0L);
            reusedFiles = Objects.requireNonNullElse(reusedFiles, 0);
            covers = Objects.requireNonNullElse(covers, List.of());
            warningRows = Objects.requireNonNullElseGet(warningRows, TreeMap::new);
        }

        public Figures withSeconds(double newSeconds) {
            return new Figures(
                    newSeconds,
                    inputFiles,
                    inputRows,
                    waits,
                    shuffledBytes,
                    durableBytes,
                    tasks,
                    attempts,
                    taskSeconds,
                    redoneSeconds,
                    speculativeSeconds,
                    fetchedBytes,
                    reusedFiles,
                    covers,
                    warningRows);
        }
    }
}
