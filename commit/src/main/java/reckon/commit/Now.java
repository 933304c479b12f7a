package reckon.commit;

/**
 * The time of a call to the {@link Committer}.
 *
 * @param millis never goes back, and times every wait
 * @param epochMillis as users' deadlines count it
 */
public record Now(long millis, long epochMillis) {}
