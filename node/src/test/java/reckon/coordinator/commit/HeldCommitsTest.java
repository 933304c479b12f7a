package reckon.coordinator.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import reckon.coordinator.member.Absence;
import reckon.plan.ReckonException;
import reckon.plan.ReckonException.Kind;
import reckon.schedule.Standstill;

class HeldCommitsTest {
    private static final ReckonException ABSENCE = new ReckonException(Kind.TRANSIENT, "m1 is away", new Absence());

    private long millis;
    private final HeldCommits held = new HeldCommits(() -> millis, Duration.ZERO);

    @Test
    void anAbsenceHoldsACommitUntilItsDeadlineOrElseForAnHour() {
        assertThat(attempt("timed", true, ABSENCE).kind()).isEqualTo(Kind.THROTTLED);
        assertThat(attempt("open", false, ABSENCE).kind()).isEqualTo(Kind.THROTTLED);
        millis += Standstill.LIMIT.toMillis() + 1;
        assertThat(attempt("timed", true, ABSENCE).kind()).isEqualTo(Kind.THROTTLED);
        assertThat(attempt("open", false, ABSENCE)).hasMessageContainingAll("gave up", "m1 is away");

        assertThat(held.waitingFor("timed")).contains("another try: m1 is away");
        assertThat(held.attempt("timed", true, () -> 7)).isEqualTo(7);
        assertThat(held.waitingFor("timed")).isEmpty();
    }

    @Test
    void soDoesAnUnreachableStore() {
        var failure = new ReckonException(Kind.UNREACHABLE, "Connection refused");
        assertThat(attempt("open", false, failure).kind()).isEqualTo(Kind.THROTTLED);
        assertThat(held.waitingFor("open")).contains("another try: Connection refused");
    }

    @Test
    void anyOtherFailureHoldsNothing() {
        var failure = new ReckonException(Kind.TRANSIENT, "broken");
        assertThat(attempt("open", false, failure)).isSameAs(failure);
        assertThat(held.waitingFor("open")).isEmpty();
    }

    private ReckonException attempt(String runId, boolean hasDeadline, ReckonException failure) {
        return catchThrowableOfType(
                ReckonException.class,
                () -> held.attempt(runId, hasDeadline, () -> {
                    throw failure;
                }));
    }
}
