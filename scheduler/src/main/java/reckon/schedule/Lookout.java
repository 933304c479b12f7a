package reckon.schedule;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Asks what is stored of one execution, which goes on meanwhile. A run that is over in a moment, or whose tasks are, never asks. */
final class Lookout {
    private static final long FIRST_LOOK_MILLIS = 250;

    /** The reports of several workers share a look. */
    private static final long NEXT_LOOK_MILLIS = 100;

    private static final long LONGEST_PAUSE_MILLIS = 16_000;

    private static final long NEVER = Long.MAX_VALUE;

    private final StoredWork work;
    private final long firstMillis;
    private boolean hasLooked;

    /** It doubles with each look that the store fails. */
    private long pauseMillis = FIRST_LOOK_MILLIS;

    private boolean mayHaveMissed;

    private long dueMillis = NEVER;
    private boolean isLooking;
    private StoredWork.@Nullable Found found;

    Lookout(StoredWork work, long now) {
        this.work = work;
        this.firstMillis = now + FIRST_LOOK_MILLIS;
    }

    StoredWork work() {
        return work;
    }

    /** For a run that has to wait anyway. */
    void lookNow(long now) {
        dueMillis = now;
        lookIfDue(now);
    }

    /** More has been stored. */
    void lookAgain(long now) {
        dueMillis = Math.min(dueMillis, now + NEXT_LOOK_MILLIS);
    }

    void tick(Run run) {
        if (!hasLooked && run.now >= firstMillis && run.workedMillis() >= FIRST_LOOK_MILLIS) {
            dueMillis = run.now;
        }
        if (mayHaveMissed) {
            mayHaveMissed = false;
            dueMillis = Math.min(dueMillis, run.now + pauseMillis);
            pauseMillis = Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS);
        }
        lookIfDue(run.now);
    }

    private void lookIfDue(long now) {
        if (now >= dueMillis && !isLooking) {
            dueMillis = NEVER;
            hasLooked = true;
            isLooking = true;
            work.find(answer -> {
                isLooking = false;
                found = answer;
                mayHaveMissed = !answer.isWhole();
            });
        }
    }

    boolean isLooking() {
        return isLooking || found != null;
    }

    /** Each answer is given once. */
    Optional<StoredWork.Found> take() {
        Optional<StoredWork.Found> answer = Optional.ofNullable(found);
        found = null;
        return answer;
    }
}
