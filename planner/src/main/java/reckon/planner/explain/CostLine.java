package reckon.planner.explain;

import java.util.List;
import java.util.Locale;
import reckon.plan.Lists;
import reckon.plan.cost.Conditions;
import reckon.plan.cost.Figure;
import reckon.plan.cost.Loss;
import reckon.plan.cost.Speed;

/**
 * A figure that the prices of edges rest on, and where it came from.
 *
 * @param origin assumed, measured or given
 */
public record CostLine(String name, double value, String unit, String origin, String evidence) {
    static final String BYTES = "bytes a second a slot";

    static List<CostLine> of(Conditions conditions) {
        return List.of(
                of("links", conditions.speed(Speed.LINK), BYTES),
                of("disks", conditions.speed(Speed.DISK), BYTES),
                of("syncs", conditions.speed(Speed.SYNCS), "a second"),
                of("store", conditions.speed(Speed.STORE), BYTES),
                of("tasks", conditions.speed(Speed.TASKS), "of the estimated speed"),
                of("failures", conditions.failureRate(), "a worker-hour"),
                of("a failure takes", machinesLost(conditions), "of the machines"));
    }

    private static CostLine of(String name, Figure figure, String unit) {
        return new CostLine(
                name, figure.value(), unit, figure.origin().name().toLowerCase(Locale.ROOT), figure.evidence());
    }

    private static Figure machinesLost(Conditions conditions) {
        List<Loss> seen = conditions.measured().losses();
        List<Loss> together = Lists.filter(seen, loss -> loss.machines() > 1);
        List<Loss> likely = conditions.likelyLosses();
        return new Figure(
                likely.stream().mapToInt(Loss::machines).average().orElse(1),
                likely.isEmpty() ? Figure.Origin.ASSUMED : Figure.Origin.MEASURED,
                together.isEmpty()
                        ? "no loss took several machines"
                        : "%d of %d took several machines, %d of them within one zone"
                                .formatted(
                                        together.size(),
                                        seen.size(),
                                        Lists.filter(together, Loss::withinZone).size()));
    }
}
