package reckon.ledger;

import java.util.List;
import reckon.plan.published.RunProfile;

/** The ledger's answer to a command. */
public sealed interface Reply {
    /** @param attached whether the key already had this run, in whatever state */
    record Admitted(Run run, boolean attached) implements Reply {}

    /** One for each item, in their order. */
    record Verdicts(List<Verdict> verdicts) implements Reply {}

    /** The run as it now stands. */
    record Changed(Run run) implements Reply {}

    record Done() implements Reply {}

    /** Nothing changed. The message is for the user. */
    record Refused(Reason reason, String message) implements Reply {
        /** @param asked of the request */
        public static Refused keyTaken(String key, RunProfile asked) {
            return new Refused(
                    Reason.KEY_TAKEN,
                    "Key '%s' already has a run with other SQL, variables or input files. %s"
                            .formatted(key, waysOn(key, asked)));
        }

        /** @param difference names a file, and says what has become of it */
        public static Refused otherInput(String key, String difference, RunProfile asked) {
            return new Refused(
                    Reason.KEY_TAKEN,
                    "Key '%s' already has a run with other input: %s. %s"
                            .formatted(key, difference, waysOn(key, asked)));
        }

        /** A replacement gives every row of the night a new number, so it comes last where there is another way. */
        public static String waysOn(String key, RunProfile asked) {
            return (asked.use().claimed().isEmpty()
                            ? ""
                            : "The pipeline reads `claimed`, so a new key alone bills only what is not billed yet. ")
                    + "To correct that run, give a new key and --replaces '%s', which publishes all of it again."
                            .formatted(key);
        }

        public static Refused isVoid(String key) {
            return new Refused(
                    Reason.KEY_TAKEN,
                    "Run '%s' is void: it billed nothing, and its key stays used. Submit the night under a new key."
                            .formatted(key));
        }

        public static Refused retired(String key) {
            return new Refused(
                    Reason.KEY_TAKEN,
                    "Key '%s' was published, and its run has been retired. The key and its numbers stay used."
                            .formatted(key));
        }
    }

    enum Verdict {
        /** Now or earlier, with this very value. */
        ACCEPTED,
        /** It rests on something lost or rejected. It may be proposed again, alone. */
        STALE,
        /** Another value was accepted under its name, and stands. */
        CONFLICT
    }

    enum Reason {
        /** The key has a run with other SQL, variables or input files. */
        KEY_TAKEN,
        /** It breaks a rule of the unique indexes, so it could be a second bill. */
        ALREADY_BILLED,
        ALREADY_REPLACED,
        /** Its client has compared its notes with another ledger, or with this one before a recovery. */
        COMPARED_ELSEWHERE,
        /** Pipelines read the run's tables. */
        STILL_READ,
        TOO_MANY_RUNS,
        /** The submission has failed before, or was cancelled. */
        ENDED,
        NO_SUCH_RUN,
        /** The run is queued or has ended. */
        WRONG_STATE,
        /** A committed run never fails. */
        ALREADY_COMMITTED,
        /** The proposer is no longer the leader that it was. */
        STALE_TERM,
        STALE_EXECUTION,
        SERIES_MOVED,
        /** The workers did not compare with the claims that stand now. */
        CLAIMS_MOVED,
        SERIES_EXISTS,
        /** A run is numbering. */
        SERIES_BUSY,
        INVALID
    }
}
