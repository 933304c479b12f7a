package reckon.coordinator.member;

import java.util.Objects;
import java.util.stream.Stream;
import reckon.input.site.SpreadSite;
import reckon.plan.ReckonException;

/** The cause of a failure for which it is enough to wait. */
public final class Absence extends Exception {
    private static final long serialVersionUID = 1;

    public static boolean willPass(RuntimeException failure) {
        return Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
                .anyMatch(cause -> cause instanceof Absence
                        || cause instanceof SpreadSite.Silence
                        || (cause instanceof ReckonException known && known.kind() == ReckonException.Kind.THROTTLED));
    }
}
