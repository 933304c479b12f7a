package reckon.input.store;

import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import reckon.plan.FileRead;
import reckon.s3.S3Address;

/** Says when a {@link Store#stamp} may name a file's content for good. */
public final class Stamps {
    /** A folder's clock moves in ticks, and a second write within one tick leaves the stamp as it is. */
    private static final Duration FINE_TICK = Duration.ofMillis(50);

    private static final Duration COARSE_TICK = Duration.ofSeconds(2);

    private Stamps() {}

    /**
     * Whether every change from an instant on gives the file another stamp.
     *
     * @param place its folder or {@code s3://} address
     */
    public static boolean vouchesFrom(Instant instant, String place, String stamp) {
        if (stamp.equals(FileRead.NO_STAMP) || S3Address.matches(place)) {
            return !stamp.equals(FileRead.NO_STAMP);
        }
        try {
            Instant changed = changeIn(stamp);
            return changed.plus(changed.equals(changed.truncatedTo(ChronoUnit.SECONDS)) ? COARSE_TICK : FINE_TICK)
                    .isBefore(instant);
        } catch (DateTimeParseException beyondOurYears) {
            return false;
        }
    }

    /** A folder's stamp is a list that begins with the {@link FileTime} of the last change. */
    private static Instant changeIn(String stamp) {
        return Instant.parse(stamp.substring(1, stamp.indexOf(',')));
    }
}
