package reckon.ledger;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import reckon.plan.Project;
import reckon.plan.WarehouseMark;
import reckon.plan.cost.Measurements;
import reckon.plan.index.Amendment;
import reckon.plan.published.Publication;

/**
 * What the log holds: one effect of a command that the leader has judged. The names of these records and of their
 * components are a stored format, and so is what {@link Book} does with each.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
sealed interface Change {
    /** The whole contents, in place of a log of stored format 1 or 2. */
    record Baseline(Book.Stored book) implements Change {}

    record Identified(String ledgerId) implements Change {}

    record EraBegun(int era) implements Change {}

    /** In place of its key's earlier run. What its state no longer needs is dropped. */
    record Recorded(Run run) implements Change {}

    /** The run is forgotten, and its key is free. */
    record Dropped(String runId) implements Change {}

    record Planned(String runId, byte[] plan, List<String> seen) implements Change {}

    /** An execution of the run's plan, without any item. */
    record Begun(String runId, int execution, SortedMap<String, Long> series) implements Change {}

    record Agreed(String runId, List<Item> accepted, List<String> lost) implements Change {}

    record StoodStill(String runId, long sinceMillis) implements Change {}

    /** In place of the earlier ones. */
    record MachinesNoted(SortedMap<String, Long> machines) implements Change {}

    record Awaited(Publication publication) implements Change {}

    record Remaking(String runId, @Nullable Remake remake) implements Change {}

    /** In place of the one with its name. */
    record TokenChanged(Token token) implements Change {}

    /** It counts unless a later revision is known. */
    record ProjectChanged(Project project) implements Change {}

    record Bound(WarehouseMark mark) implements Change {}

    record TurnedAway(Refusal refusal) implements Change {}

    record Ticketed(TicketRecord ticket) implements Change {}

    record Remembered(String ticket, String text) implements Change {}

    /** Whether a failed run could still come back with an older disk, since nothing but the ledger knows of its end. */
    record Doubted(String runId, boolean inDoubt) implements Change {}

    /** A series never moves back. */
    record Advanced(String series, long last) implements Change {}

    record Amended(Amendment.Batch batch) implements Change {}

    /** In place of the earlier ones. */
    record Measured(Measurements measurements) implements Change {}

    /** In place of the run's last. */
    record Checked(RunCheck check) implements Change {}
}
