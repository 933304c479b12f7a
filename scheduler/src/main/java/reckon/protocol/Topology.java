package reckon.protocol;

import java.util.List;
import java.util.Locale;
import reckon.plan.ReckonException;
import reckon.protocol.RunShape.Peer;

/** Which blocks take two hops through the {@link Grid}. */
public enum Topology {
    /** One of the others, by the roster. */
    AUTO,
    /** None: every worker talks to every other. */
    FLAT,
    /** Those that would make small messages to many workers. */
    MIXED,
    /** All, so that a worker talks to little more than its row and its column. */
    GRID;

    public static final String PROPERTY = "reckon.exchange";

    private static final int MOST_FLAT_WORKERS = 128;
    private static final int MOST_MIXED_WORKERS = 1_200;

    /** As this process was started. */
    public static Topology configured() {
        return parse(System.getProperty(PROPERTY, "auto"));
    }

    public static Topology parse(String text) {
        try {
            return valueOf(text.toUpperCase(Locale.ROOT));
        } catch (IllegalArgumentException e) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE, PROPERTY + " is '" + text + "', not auto, flat, mixed or grid", e);
        }
    }

    /** Never {@link #AUTO}. Workers that share a machine also share its cores, so their peers cost it many times. */
    public Topology resolve(List<Peer> roster) {
        if (this != AUTO) {
            return this;
        }
        if (roster.size() <= MOST_FLAT_WORKERS) {
            return FLAT;
        }
        long machines = roster.stream().map(Peer::machine).distinct().count();
        return roster.size() <= MOST_MIXED_WORKERS && roster.size() < 2 * machines ? MIXED : GRID;
    }
}
