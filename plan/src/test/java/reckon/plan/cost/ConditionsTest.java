package reckon.plan.cost;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import reckon.plan.cost.Figure.Origin;
import reckon.plan.cost.Measurements.Reading;

class ConditionsTest {
    private static final Measurements STORM = losses(100, 0.5);

    @Test
    void oneLossProvesNothing() {
        assertThat(of(losses(1, 0.01)).isCalm()).isTrue();
        assertThat(of(losses(1, 0.01)).failureRate())
                .isEqualTo(
                        new Figure(0.001, Origin.ASSUMED, "1 loss in 0.01 worker-hours of runs, none in the last 0"));
    }

    @Test
    void twoLossesInOneNightAreSetAgainstTheCalmYearBefore() {
        assertThat(of(calm(1_500).then(losses(2, 0.01))).isCalm()).isTrue();
    }

    @Test
    void aStormPushesOutTheCalmBeforeIt() {
        Figure rate = of(calm(1_500).then(STORM)).failureRate();

        assertThat(rate.value()).isBetween(1.4, 2.0);
        assertThat(rate.origin()).isEqualTo(Origin.MEASURED);
    }

    @Test
    void aStormFadesWithTheCalmAfterItAndIsForgottenAfterAMonth() {
        assertThat(of(STORM.then(calm(30))).failureRate().value()).isEqualTo(0.1);
        assertThat(Conditions.ASSUMED
                        .with(STORM, Duration.ofDays(31).toMillis())
                        .isCalm())
                .isTrue();
    }

    @Test
    void aLongCalmLowersTheRateButNeverToZero() {
        assertThat(of(calm(30_000)).failureRate().value()).isEqualTo(1e-4);
    }

    @Test
    void aGivenRateReplacesTheMeasuredLosses() {
        Conditions given = of(STORM).withRate(0.0);

        assertThat(given.failureRate()).isEqualTo(new Figure(0, Origin.GIVEN, "--failure-rate"));
        assertThat(given.likelyLosses()).isEmpty();
    }

    @Test
    void aSpeedPassesOverTwoOddRunsAndFollowsTheThird() {
        assertThat(linkAfter(9, 9, 9, 9, 9, 9, 500, 500)).isEqualTo(9);
        assertThat(linkAfter(9, 9, 9, 9, 9, 9, 500, 500, 500)).isEqualTo(500);
        assertThat(linkAfter()).isEqualTo(Speed.LINK.assumed());
    }

    private static double linkAfter(double... values) {
        Measurements all = Measurements.NONE;
        for (double value : values) {
            all = all.then(new Measurements(List.of(new Reading(Speed.LINK, value, 0)), List.of(), 0));
        }
        return of(all).speed(Speed.LINK).value();
    }

    private static Conditions of(Measurements measurements) {
        return Conditions.ASSUMED.with(measurements, 0);
    }

    private static Measurements calm(double workerHours) {
        return new Measurements(List.of(), List.of(), workerHours);
    }

    private static Measurements losses(int count, double workerHoursApart) {
        return new Measurements(List.of(), Collections.nCopies(count, new Loss(0, workerHoursApart, 1, 0.1, false)), 0);
    }
}
