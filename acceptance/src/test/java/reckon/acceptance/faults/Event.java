package reckon.acceptance.faults;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.time.Instant;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/** One thing that a client sent or saw, or that the harness did. Times are microseconds of one monotonic clock. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
sealed interface Event {
    /** From just before a request was sent until just after its answer came. */
    record Span(long start, long end) {
        boolean precedes(Span other) {
            return end < other.start;
        }

        boolean overlaps(Span other) {
            return !precedes(other) && !other.precedes(this);
        }

        boolean contains(Span other) {
            return start <= other.start && other.end <= end;
        }
    }

    record Numbers(long first, long last) {}

    /** A run as the API describes it. */
    record Run(String key, String id, String state, SortedMap<String, Numbers> series, String error, boolean refused) {
        /** Committed, with numbers that are not shown yet. */
        static final String WITHHELD = "withheld";

        Run(String key, String id, String state, SortedMap<String, Numbers> series, String error) {
            this(key, id, state, series, error, false);
        }

        static Run of(JsonNode run) {
            SortedMap<String, Numbers> series = new TreeMap<>();
            run.path("series")
                    .forEachEntry((name, drawn) -> series.put(
                            name,
                            new Numbers(
                                    drawn.path("first").asLong(),
                                    drawn.path("last").asLong())));
            return new Run(
                    run.path("key").asString(),
                    run.path("run_id").asString(),
                    run.path("waiting_for").asString("").startsWith("the warehouse to record its commit")
                            ? WITHHELD
                            : run.path("state").asString(),
                    series,
                    run.path("error").asString(""),
                    run.path("refused").asBoolean(false));
        }

        boolean committed() {
            return state.equals("committed") || state.equals("published") || state.equals("void") || isWithheld();
        }

        boolean isWithheld() {
            return state.equals(WITHHELD);
        }
    }

    record Submitted(long at, Job job) implements Event {}

    /** What the client of a job was told. A wait by run id may lag, so this is never held to be fresh. */
    record Told(Span span, Job job, Run run) implements Event {}

    record Refused(Span span, Job job, String reason) implements Event {}

    /** No majority answered, or the cluster could not admit the job just then. */
    record Unanswered(Span span, Job job, String reason) implements Event {}

    record Cancelled(Span span, Run run) implements Event {}

    /**
     * From the first request to retire a run until one was answered.
     *
     * @param files as a reader had listed them before
     */
    record Retired(Span span, String key, SortedMap<String, Long> files) implements Event {}

    /** What one coordinator said, which it may say only for a majority. */
    sealed interface Answer extends Event {
        Span span();

        String coordinator();
    }

    record Status(Span span, String coordinator, List<Run> runs, SortedMap<String, Long> series) implements Answer {}

    /** @param files their paths within the run's folder; empty if the coordinator knew of no output */
    record Output(Span span, String coordinator, String key, SortedSet<String> files) implements Answer {}

    /** The warehouse as a reader found it: for each key, each file's path within the run's folder and its checksum. */
    record Listing(Span span, SortedMap<String, SortedMap<String, Long>> runs) implements Event {}

    record Fault(long at, String what) implements Event {}

    /** A request that may end runs, whether or not it was answered: "cancel KEY", "void KEY" or "recover". Or "series start NAME", at 0. */
    record Asked(long at, String what) implements Event {}

    /** A key was given this deadline, which passes no earlier than {@code at}. */
    record Due(long at, String key, Instant deadline) implements Event {}

    /** A directed test has planted a cause for this run to fail, and judges the message itself. */
    record Doomed(String runId) implements Event {}

    /** From the loss of most coordinators' disks until the recovery, status shows an old ledger. */
    record OldLedger(Span span) implements Event {}

    /** Throughout the span an old copy may have been in the warehouse's place. */
    record OldWarehouse(Span span) implements Event {}

    /** By the clock of the logs. */
    record FullDisks(String node, Instant from, Instant until) implements Event {}

    /** Outside such spans a worker could serve any leader, and the store every node. */
    record Away(Span span, String node) implements Event {}

    /** Throughout the span this coordinator was down, or had links both ways with too few others for a majority. */
    record Alone(Span span, String coordinator) implements Event {}

    /** Throughout the span every coordinator was alone. */
    record Outage(Span span) implements Event {}
}
