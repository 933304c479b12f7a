package reckon.coordinator.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import reckon.plan.TaskReport.OutputFile;

class ConfirmationsTest {
    private static final List<OutputFile> LOST = List.of(new OutputFile("bills", "lost", 1, 1));
    private static final List<OutputFile> REMADE = List.of(new OutputFile("bills", "remade", 1, 1));

    private final AtomicLong nanos = new AtomicLong();
    private final Confirmations confirmations = new Confirmations(nanos::get);

    @Test
    void filesThatWereMadeAgainDoNotVouchForTheLostOnes() {
        confirmations.add("run", REMADE);
        assertThat(confirmations.take("run", LOST)).isFalse();
        assertThat(confirmations.take("run", REMADE)).isTrue();
    }

    @Test
    void aRetryOrALatePublicationLooksAgain() {
        confirmations.add("retried", REMADE);
        confirmations.add("late", REMADE);
        assertThat(confirmations.take("retried", REMADE)).isTrue();
        assertThat(confirmations.take("retried", REMADE)).isFalse();
        nanos.set(Duration.ofSeconds(2).toNanos());
        assertThat(confirmations.take("late", REMADE)).isFalse();
    }
}
