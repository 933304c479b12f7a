package reckon.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import reckon.plan.ReckonException;

class HealthTest {
    private static final long LIMIT_MILLIS = Health.HAND_OVER_AFTER.toMillis();

    private final ScriptedHost host = new ScriptedHost();
    private final Health health = new Health(host.term, new Custody(host.term), false);

    @Test
    void handsOverAWarehouseThatAnswersNothingHereAndWorksElsewhere() {
        host.at(0, () -> host.term.ask(new Request.ReadContents()));
        host.at(6000, health::worksElsewhere);
        tickUntil(LIMIT_MILLIS + 200, () -> {});
        assertThat(health.problem()).contains(Status.NO_ANSWER);
        assertThat(host.handOvers).isOne();

        health.worksHere();
        assertThat(health.problem()).as("reads can go on while the probe hangs").isPresent();
    }

    @Test
    @SuppressWarnings("unchecked")
    void bearsWithALongRequestWhileOthersAreAnswered() {
        host.at(0, () -> host.term.ask(new Request.ReadContents()));
        health.worksElsewhere();
        tickUntil(3 * LIMIT_MILLIS, () -> {
            if (host.answers.size() > 1) {
                ((Later<Optional<String>>) host.answers.removeLast()).complete(Optional.empty());
            }
        });
        assertThat(host.requests).contains(new Request.Identity());
        assertThat(health.problem()).isEmpty();
        assertThat(host.handOvers).isZero();
    }

    @Test
    void aWarehouseThatWasNeverReadIsNoFaultOfARequest() {
        assertThat(new Errands(host.term, new Custody(host.term), health).notInStep())
                .hasMessageEndingWith(Status.NO_ANSWER)
                .matches(ReckonException::isOutage);
    }

    private void tickUntil(long endMillis, Runnable afterEach) {
        for (long millis = 0; millis < endMillis; millis += Committer.TICK_MILLIS) {
            host.at(millis, health::tick);
            afterEach.run();
        }
    }
}
