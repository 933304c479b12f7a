package reckon.plan.cost;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import reckon.plan.Lists;

/**
 * What a cluster has seen of itself during its runs, oldest first. It is part of the ledger's stored format, and does not
 * grow with history.
 *
 * @param calmWorkerHours of runs, since the last loss
 */
public record Measurements(List<Reading> readings, List<Loss> losses, double calmWorkerHours) {
    public static final Measurements NONE = new Measurements(List.of(), List.of(), 0);

    /** Of each speed. Their median passes over two odd runs, and follows new hardware after three. */
    private static final int READINGS_KEPT = 5;

    /** So many give a rate to within a quarter. */
    private static final int LOSSES_KEPT = 16;

    private static final Duration KEPT_FOR = Duration.ofDays(30);

    public record Reading(Speed speed, double value, long atMillis) {}

    /** New evidence pushes out the oldest. */
    public Measurements then(Measurements next) {
        List<Reading> all =
                Stream.concat(readings.stream(), next.readings.stream()).toList();
        List<Loss> lost = new ArrayList<>(losses);
        double calm = calmWorkerHours;
        for (Loss loss : next.losses) {
            lost.add(loss.later(calm));
            calm = 0;
        }
        return new Measurements(
                Speed.MEASURED.stream()
                        .flatMap(speed ->
                                latest(Lists.filter(all, reading -> reading.speed() == speed), READINGS_KEPT).stream())
                        .toList(),
                latest(lost, LOSSES_KEPT),
                calm + next.calmWorkerHours);
    }

    /** Without what is too old to say anything about the cluster of that time. */
    Measurements at(long nowMillis) {
        long oldestMillis = nowMillis - KEPT_FOR.toMillis();
        return new Measurements(
                Lists.filter(readings, reading -> reading.atMillis() >= oldestMillis),
                Lists.filter(losses, loss -> loss.atMillis() >= oldestMillis),
                calmWorkerHours);
    }

    /** Of an even number of values, the lower of the middle two. */
    public static double median(Collection<Double> values) {
        return values.stream().sorted().toList().get((values.size() - 1) / 2);
    }

    private static <T> List<T> latest(List<T> all, int most) {
        return List.copyOf(all.subList(Math.max(0, all.size() - most), all.size()));
    }
}
