package reckon.coordinator.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.ledger.Command;
import reckon.ledger.Reply;
import reckon.raft.Outcome;

class CommitDeadlineTest {
    private static final Command COMMIT =
            new Command.Publish("id", 1, 0, new TreeMap<>(), new TreeMap<>(), List.of(), "{}");

    private long nowMillis;

    @ParameterizedTest
    @CsvSource({"true, 999, true", "true, 1000, false", "false, 999, false"})
    void commitEntersTheLogOnlyIfTheMajorityAnswersInTime(boolean answers, long answerMillis, boolean appended) {
        List<Command> log = new ArrayList<>();
        CompletableFuture<Outcome> majority = new CompletableFuture<>();
        var outcome = new CommitDeadline(1000, () -> Instant.ofEpochMilli(nowMillis)).submit(COMMIT, command -> {
            log.add(command);
            return majority;
        });
        assertThat(log).doesNotContain(COMMIT);

        nowMillis = answerMillis;
        majority.complete(answers ? new Outcome.Applied(new Reply.Done()) : new Outcome.Unknown("cut off"));
        assertThat(log.contains(COMMIT)).isEqualTo(appended);
        assertThat(outcome.join() instanceof Outcome.Applied).isEqualTo(appended);
    }
}
