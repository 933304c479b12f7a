package reckon.planner.stage;

import java.util.List;
import reckon.plan.cost.Loss;

/**
 * What a failure is expected to do to a cluster of some size.
 *
 * @param machines how many it takes
 * @param takesBothCopies the chance that a durable block on one of them has its copy on another
 */
record MeanFailure(double machines, double takesBothCopies) {
    /** A loss of several machines, such as a zone's, grows with the cluster. That of one machine does not. */
    static MeanFailure of(List<Loss> losses, int clusterMachines) {
        double lost = 0;
        double withTheirCopies = 0;
        for (Loss loss : losses) {
            double machines = loss.machines() == 1 ? 1 : Math.max(1, loss.share() * clusterMachines);
            lost += machines;
            withTheirCopies += loss.withinZone() ? 0 : machines * (machines - 1) / Math.max(1, clusterMachines - 1);
        }
        return losses.isEmpty() ? new MeanFailure(1, 0) : new MeanFailure(lost / losses.size(), withTheirCopies / lost);
    }
}
