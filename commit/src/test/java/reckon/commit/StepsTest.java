package reckon.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.ledger.Command;
import reckon.ledger.Remake;
import reckon.ledger.Reply;
import reckon.ledger.Run;
import reckon.ledger.Terms;
import reckon.plan.Priority;
import reckon.raft.Outcome;

class StepsTest {
    private static final Command.Step COMMIT =
            new Command.Publish("id", 1, 0, new TreeMap<>(), new TreeMap<>(), List.of(), "{}");
    private static final Outcome APPLIED = new Outcome.Applied(new Reply.Done());
    private static final Outcome UNKNOWN = new Outcome.Unknown("cut off");

    private final ScriptedHost host = new ScriptedHost();

    @ParameterizedTest
    @CsvSource({"true, 999, true", "true, 1000, false", "false, 999, false"})
    void commitEntersTheLogOnlyIfTheMajorityAnswersInTime(boolean answers, long answerMillis, boolean appended) {
        host.at(0, () -> new Steps(host.term).insist(COMMIT, 1000));
        assertThat(host.commands).containsExactly(new Command.NoOp());

        host.at(answerMillis, () -> host.outcomes.getFirst().complete(answers ? APPLIED : UNKNOWN));
        host.at(2000, host.term::ringAlarms);
        assertThat(host.commands.subList(1, host.commands.size())).isEqualTo(appended ? List.of(COMMIT) : List.of());
    }

    @Test
    void aFailureThatIsRepeatedDoesNotEndTheNextTryToMakeARunAgain() {
        String id = admit("night", Priority.NORMAL);
        apply(new Command.Publish(id, 1, 0, new TreeMap<>(), new TreeMap<>(), List.of(), "{}"));
        apply(new Command.MakeAgain(id, 1, 0));
        host.at(0, () -> new Steps(host.term).fail(id, 1, "no input", ""));
        apply(host.commands.getLast());
        assertThat(host.ledger.view().remake(id)).contains(new Remake("no input"));

        host.at(0, () -> host.outcomes.getLast().complete(UNKNOWN));
        apply(new Command.MakeAgain(id, 1, 1));
        host.at(100, host.term::ringAlarms);
        assertThat(host.commands).hasSize(2);
        apply(host.commands.getLast());

        assertThat(host.ledger.view().remake(id)).contains(Remake.UNDER_WAY);
    }

    @ParameterizedTest
    @CsvSource({"0, QUEUED", "-1, FAILED"})
    void aRunThatHasLostItsTurnFailsOnlyForWhatHoldsInEveryExecution(int execution, Run.State state) {
        String id = admit("backfill", Priority.LOW);
        host.at(0, () -> new Steps(host.term).fail(id, execution, "late", ""));
        var _ = admit("tonight", Priority.HIGH);

        apply(host.commands.getLast());

        assertThat(host.ledger.view().runById(id).orElseThrow().state()).isEqualTo(state);
    }

    private String admit(String key, Priority priority) {
        apply(new Command.Admit(key, key, true, 0, 0, new byte[0]).on(Terms.of(priority)));
        return host.ledger.view().run(key).orElseThrow().id();
    }

    private void apply(Command command) {
        var _ = host.ledger.apply(host.ledger.view().appliedIndex() + 1, 1, command);
    }

    @Test
    void aDayOfRepeatsEndsWithTheFirstReply() {
        Later<Reply> reply = new Steps(host.term).insist(COMMIT);
        host.term.send();
        for (long millis = 0; millis < 86_400_000; millis += 100) {
            host.at(millis, () -> host.outcomes.removeLast().complete(UNKNOWN));
            host.at(millis + 100, host.term::ringAlarms);
        }
        assertThat(reply.isDone()).isFalse();
        host.outcomes.removeLast().complete(APPLIED);
        assertThat(reply.isDone()).isTrue();
    }
}
