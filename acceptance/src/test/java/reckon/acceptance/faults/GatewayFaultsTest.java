package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Input and warehouse are on S3, behind gateways that carry out some requests long after their repeats. */
@Execution(ExecutionMode.CONCURRENT)
class GatewayFaultsTest {
    @Test
    void requestsThatArriveAfterPublicationOrRetirementChangeNothing() throws IOException {
        try (Trial trial =
                new Trial("late-requests", new Setup(List.of(1, 2), "auto", false, Setup.Store.GATEWAYS, 0))) {
            trial.start();
            FaultyGateways gateways = trial.cluster.gateways.orElseThrow();
            List<String> kinds = List.of(
                    "GET .*/input/orders/.*",
                    "PUT .*/warehouse.data/.*parquet.*",
                    "PUT .*/log-.*",
                    "PUT .*/warehouse/kept/.*",
                    "PUT .*/warehouse/retired/.*");
            Set<String> waiting = new CopyOnWriteArraySet<>(kinds);
            gateways.hold(line -> kinds.stream().filter(line::matches).anyMatch(waiting::remove));

            var _ = trial.submit(Job.of("kept", Pipeline.BILLING)).published();
            var _ = trial.submit(Job.of("retired", Pipeline.RECEIPTS)).published();
            trial.retirements.prepare("retired").run();
            Wait.until("the retired run is gone", trial.retirements::areDone);
            assertThat(waiting).isEmpty();

            gateways.calm();
            var _ = trial.submit(Job.of("next", Pipeline.RECEIPTS)).published();
            var _ = trial.check();
        }
    }
}
