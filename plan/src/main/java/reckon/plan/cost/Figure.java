package reckon.plan.cost;

/**
 * A number that prices rest on.
 *
 * @param evidence for people: what the cluster has seen of it
 */
public record Figure(double value, Origin origin, String evidence) {
    public enum Origin {
        ASSUMED,
        MEASURED,
        GIVEN
    }
}
