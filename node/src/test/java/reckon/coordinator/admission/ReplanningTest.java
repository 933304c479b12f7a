package reckon.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.coordinator.Keeper;
import reckon.coordinator.member.Majority;
import reckon.ledger.Command;
import reckon.ledger.Run;
import reckon.ledger.Terms;
import reckon.plan.Priority;
import reckon.plan.StoredFormat;
import reckon.plan.published.RunProfile;
import tools.jackson.core.JacksonException;

class ReplanningTest {
    @TempDir
    Path folder;

    @Test
    void aRunThatHasLostItsTurnHasAllItsTriesAtTheNext() throws Exception {
        try (Keeper keeper = Keeper.founding(folder, folder.resolve("warehouse"))) {
            Majority majority = keeper.majority;
            // The stored request is unreadable, so no try gets as far as planning.
            var replanning = new Replanning(majority, null, null, null, keeper.term);
            Supplier<List<Run>> due = () -> majority.read(replanning::due);
            Runnable nineTries = () -> {
                for (int i = 0; i < 9; i++) {
                    Run night = due.get().getFirst();
                    assertThatThrownBy(() -> replanning.perform(night), "try %d is repeated", i + 1)
                            .isInstanceOf(JacksonException.class);
                }
            };
            majority.require(unplanned("night"));
            nineTries.run();

            majority.require(new Command.Admit("urgent", "urgent", true, System.currentTimeMillis(), 0, new byte[1])
                    .on(Terms.of(Priority.HIGH)));
            assertThat(due.get()).isEmpty();
            majority.require(new Command.Cancel("urgent", List.of(), null));

            nineTries.run();
            replanning.perform(due.get().getFirst());
            assertThat(majority.read(view -> view.run("night")).map(Run::state)).contains(Run.State.FAILED);
        }
    }

    private static Command.Admit unplanned(String key) {
        byte[] request = new StoredFormat(1, 1).pack(Map.of("request", List.of()));
        var profile = new RunProfile(false, List.of(), List.of("*/*/*.parquet"), null);
        return new Command.Admit(key, key, true, System.currentTimeMillis(), 0, request, profile, List.of(""));
    }
}
