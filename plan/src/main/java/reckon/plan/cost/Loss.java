package reckon.plan.cost;

/**
 * One failure during a run, which took one machine or several at once.
 *
 * @param afterWorkerHours of runs, since the loss before it
 * @param share of the cluster's machines
 * @param withinZone whether it struck only one of several zones, and so spared the copies in the others
 */
public record Loss(long atMillis, double afterWorkerHours, int machines, double share, boolean withinZone) {
    Loss later(double workerHours) {
        return new Loss(atMillis, afterWorkerHours + workerHours, machines, share, withinZone);
    }
}
