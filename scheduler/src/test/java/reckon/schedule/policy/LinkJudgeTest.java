package reckon.schedule.policy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import reckon.schedule.policy.LinkJudge.Complaint;
import reckon.schedule.policy.LinkJudge.End;
import reckon.schedule.policy.LinkJudge.Verdict;

class LinkJudgeTest {
    private final LinkJudge judge = new LinkJudge();

    private static End end(String machine) {
        return new End(machine + ":1", machine, 0);
    }

    private Verdict complain(End reader, End source, long assignedMillis) {
        return judge.judge(new Complaint(reader, source, assignedMillis, 1), assignedMillis + 1_000);
    }

    @Test
    void aSourceThatTwoMachinesCannotHearIsExcluded() {
        assertThat(complain(end("a"), end("s"), 0)).isEqualTo(Verdict.MOVE);
        assertThat(complain(end("b"), end("s"), 0)).isEqualTo(Verdict.EXCLUDE_SOURCE);
        judge.forget("s:1");
        assertThat(complain(end("c"), end("s"), 0)).isEqualTo(Verdict.MOVE);
    }

    @Test
    void aReaderThatCannotHearTwoMachinesIsExcluded() {
        assertThat(complain(end("a"), end("s"), 0)).isEqualTo(Verdict.MOVE);
        assertThat(complain(end("a"), end("t"), 0)).isEqualTo(Verdict.EXCLUDE_READER);
    }

    @Test
    void attemptsThatWaitedSideBySideAreOneWitnessButALaterOneIsASecond() {
        assertThat(complain(end("a"), end("s"), 0)).isEqualTo(Verdict.MOVE);
        assertThat(complain(end("a"), end("s"), 10)).isEqualTo(Verdict.MOVE);
        assertThat(complain(end("a"), end("s"), 2_000)).isEqualTo(Verdict.EXCLUDE_SOURCE);
    }

    @Test
    void theEndThatWasExcludedBeforeIsBlamed() {
        assertThat(complain(new End("a:1", "a", 1), end("s"), 0)).isEqualTo(Verdict.EXCLUDE_READER);
        assertThat(complain(end("b"), new End("t:1", "t", 1), 0)).isEqualTo(Verdict.EXCLUDE_SOURCE);
    }

    @Test
    void whenManyMissManyAReaderHasToInsist() {
        for (int pair = 0; pair < 3; pair++) {
            assertThat(complain(end("r" + pair), end("s" + pair), 0)).isEqualTo(Verdict.MOVE);
        }
        assertThat(complain(end("a"), end("s"), 0)).isEqualTo(Verdict.WAIT);
        assertThat(judge.judge(new Complaint(end("a"), end("s"), 0, 3), 3_000)).isEqualTo(Verdict.MOVE);
        assertThat(complain(end("b"), end("t"), 60_000)).isEqualTo(Verdict.MOVE);
    }
}
