package reckon.ledger;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.WarehouseMark;
import reckon.plan.night.Night;
import reckon.plan.published.Receipt;
import reckon.plan.published.RunProfile;

/** An entry of stored formats 1 and 2, which logged a {@link Command} and not its outcome. Never change these. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
sealed interface FormerCommand {
    sealed interface OfRun extends FormerCommand {
        String runId();
    }

    sealed interface Step extends OfRun {
        long term();
    }

    record Admit(
            String key,
            String digest,
            boolean drawsNumbers,
            boolean again,
            long admittedAtMillis,
            long deadlineMillis,
            byte[] plan,
            RunProfile profile,
            List<String> seen)
            implements FormerCommand {
        public Admit {
            profile = Objects.requireNonNullElse(profile, RunProfile.UNRECORDED);
            seen = Objects.requireNonNullElse(seen, List.of());
        }
    }

    record Replan(String runId, long term, Admit admit) implements Step {}

    record Refuse(Refusal refusal) implements FormerCommand {}

    record Agree(String runId, long term, int execution, List<Item> items, List<String> lost) implements Step {}

    record Restart(String runId, long term, int execution) implements Step {}

    record Publish(
            String runId,
            long term,
            int execution,
            SortedMap<String, Long> seriesSeen,
            SortedMap<String, Long> drawn,
            List<OutputFile> files,
            String summary,
            @Nullable Night night)
            implements Step {}

    record Fail(String runId, long term, String error, String summary) implements Step {}

    record Cancel(String key) implements FormerCommand {}

    record MarkPublished(String runId, @Nullable WarehouseMark mark) implements OfRun {}

    record MakeAgain(String runId, long term, int execution) implements Step {}

    record MarkVoid(String runId, WarehouseMark mark) implements OfRun {}

    record Bind(WarehouseMark mark, SortedMap<String, Long> series) implements FormerCommand {}

    record Retire(String key, boolean forget) implements FormerCommand {}

    record MarkRetired(String runId) implements OfRun {}

    record StartSeries(String name, long last) implements FormerCommand {}

    record NoOp() implements FormerCommand {}

    record CatchUp(List<Receipt> receipts) implements FormerCommand {}

    record Identify(String ledgerId) implements FormerCommand {}
}
