package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import reckon.testing.Tool;

@Execution(ExecutionMode.CONCURRENT)
class LeaderWithoutStoreTest {
    @Test
    void itHandsOverToOneThatReachesItAndRefusesNoSubmission() throws IOException {
        Tool.CUTS.require();
        try (Trial trial = new Trial("without-store", new Setup(List.of(), "auto", false, Setup.Store.BUCKET, 0))) {
            trial.start(1);
            Node leader = trial.cluster.leader();
            trial.faults.cutOneWay(List.of(leader), trial.cluster.store());
            var _ = trial.submit(Job.of("night", Pipeline.RECEIPTS)).published();
            assertThat(trial.cluster.status().path("refusals")).isEmpty();
            assertThat(trial.faults.heal()).as("dropped packets").isPositive();
            trial.check();
        }
    }
}
