package reckon.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import reckon.plan.TaskReport.OutputFile;

class ConfirmationsTest {
    private static final List<OutputFile> LOST = List.of(new OutputFile("bills", "lost", 1, 1));
    private static final List<OutputFile> REMADE = List.of(new OutputFile("bills", "remade", 1, 1));

    private final Confirmations confirmations = new Confirmations();

    @Test
    void filesThatWereMadeAgainDoNotVouchForTheLostOnes() {
        confirmations.add("run", REMADE, 0);
        assertThat(confirmations.take("run", LOST, 0)).isFalse();
        assertThat(confirmations.take("run", REMADE, 0)).isTrue();
    }

    @Test
    void aRetryOrALatePublicationLooksAgain() {
        confirmations.add("retried", REMADE, 0);
        confirmations.add("late", REMADE, 0);
        assertThat(confirmations.take("retried", REMADE, 0)).isTrue();
        assertThat(confirmations.take("retried", REMADE, 0)).isFalse();
        assertThat(confirmations.take("late", REMADE, 2000)).isFalse();
    }
}
