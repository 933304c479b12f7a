package reckon.plan.cost;

import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.plan.cost.Figure.Origin;
import reckon.plan.cost.Measurements.Reading;

/**
 * The speeds and the losses that edges are priced for: what a cluster's measurements bear out, and otherwise what is assumed.
 *
 * @param givenRate independent failures a worker-hour, in place of the measured losses
 */
public record Conditions(Measurements measured, @Nullable Double givenRate) {
    public static final Conditions ASSUMED = new Conditions(Measurements.NONE, null);

    private static final double ASSUMED_FAILURES_PER_WORKER_HOUR = 0.001;

    /** The rule of three: a stretch in which so many losses were due passes without one only once in twenty times. */
    private static final double MOST_LOSSES_MISSED = 3;

    public Conditions with(Measurements measurements, long nowMillis) {
        return new Conditions(measurements.at(nowMillis), givenRate);
    }

    public Conditions withRate(@Nullable Double perWorkerHour) {
        return new Conditions(measured, perWorkerHour);
    }

    public Figure speed(Speed speed) {
        List<Reading> readings = Lists.filter(measured.readings(), reading -> reading.speed() == speed);
        if (readings.isEmpty()) {
            return new Figure(speed.assumed(), Origin.ASSUMED, "no run has measured it");
        }
        Instant last = Instant.ofEpochMilli(readings.getLast().atMillis()).truncatedTo(ChronoUnit.SECONDS);
        return new Figure(
                Measurements.median(Lists.map(readings, Reading::value)),
                Origin.MEASURED,
                (readings.size() == 1 ? "1 reading at " : "the median of " + readings.size() + " readings up to ")
                        + last);
    }

    /**
     * Failures a worker-hour. The count of losses is taken one standard deviation lower, so that a single one proves
     * nothing, and the calm since the last of them caps the rate, so that a storm is soon forgotten.
     */
    public Figure failureRate() {
        if (givenRate != null) {
            return new Figure(givenRate, Origin.GIVEN, "--failure-rate");
        }
        int count = measured.losses().size();
        double hours = measured.calmWorkerHours()
                + measured.losses().stream().mapToDouble(Loss::afterWorkerHours).sum();
        double least = hours > 0 ? (count - Math.sqrt(count)) / hours : 0;
        double most = MOST_LOSSES_MISSED / measured.calmWorkerHours();
        double rate = Math.min(Math.max(ASSUMED_FAILURES_PER_WORKER_HOUR, least), most);
        return new Figure(
                rate,
                rate == ASSUMED_FAILURES_PER_WORKER_HOUR ? Origin.ASSUMED : Origin.MEASURED,
                "%d %s in %s worker-hours of runs%s"
                        .formatted(
                                count,
                                count == 1 ? "loss" : "losses",
                                rounded(hours),
                                count == 0 ? "" : ", none in the last " + rounded(measured.calmWorkerHours())));
    }

    /** The failures that the next one is expected to resemble. Without any, it takes one machine. */
    public List<Loss> likelyLosses() {
        return failureRate().origin() == Origin.MEASURED ? measured.losses() : List.of();
    }

    /** Whether neither the user nor the evidence says that machines fail more often than is assumed. */
    public boolean isCalm() {
        return givenRate == null && failureRate().value() <= ASSUMED_FAILURES_PER_WORKER_HOUR;
    }

    /** To two digits, for people. */
    public static String rounded(double value) {
        return new BigDecimal(value, new MathContext(2)).stripTrailingZeros().toPlainString();
    }
}
