package reckon.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.UUID;
import java.util.stream.Collectors;
import reckon.plan.Priority;
import reckon.plan.Project;
import reckon.plan.PublishedPath;
import reckon.plan.Retention;
import reckon.plan.Trials;
import reckon.plan.index.AdoptAdvice;
import reckon.plan.index.Amendment;
import reckon.plan.night.Night;
import reckon.plan.published.Receipt;
import reckon.plan.published.RunProfile;

/**
 * The small record that the ledger keeps of a key's latest run. It is a stored format.
 *
 * @param id new at each admission, and safe as a file name
 * @param deadlineMillis since the epoch, or 0 for none
 * @param terms not stored up to format 4
 * @param rounds the entries that it waited for after admission, publication included
 * @param logEntries from its commit on, this includes the entry that marks it published
 */
public record Run(
        String id,
        String key,
        String digest,
        boolean drawsNumbers,
        long admittedAtMillis,
        long deadlineMillis,
        State state,
        int rounds,
        int logEntries,
        Result result,
        RunProfile profile,
        Retention retention,
        Terms terms) {
    public Run {
        terms = Objects.requireNonNullElse(terms, Terms.NORMAL);
        profile = Objects.requireNonNullElse(profile, RunProfile.UNRECORDED);
        retention = Objects.requireNonNullElse(retention, Retention.KEPT);
    }

    public enum State {
        QUEUED,
        RUNNING,
        COMMITTED,
        PUBLISHED,
        FAILED,
        /** Committed, never visible, and given up by an operator. */
        VOID,
        /** A trial that has come to its end. It has used no key, number or claim. */
        TRIED;

        public boolean isCommitted() {
            return this == COMMITTED || this == PUBLISHED;
        }

        /** Whether the run may still either commit or fail. */
        public boolean isUndecided() {
            return this == QUEUED || this == RUNNING;
        }
    }

    /**
     * All empty while the run is undecided.
     *
     * @param summary the run's figures, as JSON
     * @param error empty unless it failed
     * @param refused whether it failed by being turned away; not stored up to release 0.5.0
     */
    public record Result(SortedMap<String, Receipt.Numbers> drawn, String summary, String error, Boolean refused) {
        static final Result NONE = new Result(Collections.emptySortedMap(), "", "");

        /** Errors can quote a row, and a run's record is kept for good. */
        private static final int MAX_ERROR_CHARACTERS = 4_000;

        public Result {
            refused = Objects.requireNonNullElse(refused, false);
        }

        public Result(SortedMap<String, Receipt.Numbers> drawn, String summary, String error) {
            this(drawn, summary, error, false);
        }

        /** For a run that is given up after its commit. */
        public String describeKeptNumbers() {
            return drawn.isEmpty()
                    ? "It has used no numbers."
                    : drawn.entrySet().stream()
                            .map(own -> "%s %d to %d"
                                    .formatted(
                                            own.getKey(),
                                            own.getValue().first(),
                                            own.getValue().last()))
                            .collect(Collectors.joining(
                                    ", ", "Numbers that may have been seen, and stay unused: ", "."));
        }

        static Result refusal(String error, String summary) {
            return new Result(
                    Collections.emptySortedMap(), summary, failure(error, "").error(), true);
        }

        static Result failure(String error, String summary) {
            String cut =
                    error.length() <= MAX_ERROR_CHARACTERS ? error : error.substring(0, MAX_ERROR_CHARACTERS) + "...";
            // This cut, or an earlier one, may have left half a character, which cannot be stored.
            return new Result(Collections.emptySortedMap(), summary, new String(cut.getBytes(UTF_8), UTF_8));
        }
    }

    static Run queued(String id, Command.Admit admit) {
        return new Run(
                id,
                admit.key(),
                admit.digest(),
                admit.drawsNumbers(),
                admit.admittedAtMillis(),
                admit.deadlineMillis(),
                State.QUEUED,
                0,
                0,
                Result.NONE,
                admit.profile(),
                Retention.KEPT,
                admit.terms());
    }

    /** A retirement that the warehouse has recorded may not have deleted every file yet. */
    static Run of(Receipt receipt) {
        return new Run(
                receipt.runId(),
                receipt.key(),
                receipt.digest(),
                receipt.drawsNumbers(),
                receipt.admittedAtMillis(),
                0,
                receipt.retention() == Retention.VOID ? State.VOID : State.PUBLISHED,
                0,
                0,
                new Result(receipt.drawn(), receipt.summary(), ""),
                receipt.profile(),
                receipt.retention() == Retention.RETIRED ? Retention.RETIRING : receipt.retention(),
                Terms.NORMAL);
    }

    /** @param seriesEnds where the series stood after it */
    public Receipt receipt(String ledgerId, long logIndex, SortedMap<String, Long> seriesEnds) {
        return new Receipt(
                ledgerId,
                logIndex,
                id,
                key,
                digest,
                drawsNumbers,
                admittedAtMillis,
                result.drawn(),
                seriesEnds,
                result.summary(),
                profile,
                retention);
    }

    /** Whether the leader has submitted it, to compute what earlier runs would have claimed. */
    public boolean buildsClaims() {
        // Up to stored format 5, only the form of the key and a table tell.
        return Objects.requireNonNullElseGet(
                profile.use().buildsClaims(),
                () -> profile.tables().contains(Amendment.Adopted.DUPLICATES)
                        && key.matches(Amendment.Adopted.KEY_PREFIX + "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}"));
    }

    /** Whether it is published, and its retirement has not begun. */
    public boolean hasTables() {
        return state == State.PUBLISHED && retention == Retention.KEPT;
    }

    /** Whether both are in one project, or outside all. No rule concerns two runs that are not. */
    public boolean isBeside(Run other) {
        return profile.project().equals(other.profile.project());
    }

    /** Its key without the prefix of its project. */
    public String shortKey() {
        return Project.shortName(profile.project(), key);
    }

    /** One that the other keys of its pipeline are likely to match. */
    public String keyPattern() {
        return Project.fullName(profile.project(), AdoptAdvice.patternOf(shortKey()));
    }

    /** Of the trial that holds the rows which its checks have found, if it has failed for those. */
    public String keyOfFindings() {
        return Project.fullName(
                profile.project(),
                Trials.FINDINGS_PREFIX
                        + HexFormat.of()
                                .toHexDigits(
                                        UUID.nameUUIDFromBytes(id.getBytes(UTF_8))
                                                .getLeastSignificantBits(),
                                        12));
    }

    public boolean isTrial() {
        return terms.isTrial();
    }

    /** A submission that was turned away has no digest, and no log has it open. A trial that goes on does no harm. */
    public boolean needsRecordOfFailure() {
        return state == State.FAILED && !digest.isEmpty() && !isTrial();
    }

    /** Every later run waits behind a committed one that is being made again. */
    public Priority priorityForSlots() {
        return state == State.COMMITTED ? Priority.HIGH : terms.rank();
    }

    /** Whether it waits, without a plan, for a table that an open run is the first to publish. */
    public boolean isUnplanned() {
        return state == State.QUEUED && !profile.recorded() && !profile.reads().isEmpty();
    }

    /** Those of its SQL. A run without a plan has one more, which stands for anything. */
    List<PublishedPath> namedPaths() {
        List<PublishedPath> paths = profile.paths();
        return isUnplanned() ? paths.subList(0, paths.size() - 1) : paths;
    }

    Run in(State newState, Result newResult) {
        return changed(newState, rounds, logEntries, newResult, retention);
    }

    Run plus(int moreRounds, int moreEntries) {
        return changed(state, rounds + moreRounds, logEntries + moreEntries, result, retention);
    }

    Run with(Retention newRetention) {
        return changed(state, rounds, logEntries, result, newRetention);
    }

    Run billing(Night night) {
        return with(profile.billing(night));
    }

    Run with(RunProfile newProfile) {
        return with(newProfile, terms);
    }

    Run with(Terms newTerms) {
        return with(profile, newTerms);
    }

    private Run with(RunProfile newProfile, Terms newTerms) {
        return new Run(
                id,
                key,
                digest,
                drawsNumbers,
                admittedAtMillis,
                deadlineMillis,
                state,
                rounds,
                logEntries,
                result,
                newProfile,
                retention,
                newTerms);
    }

    private Run changed(State newState, int newRounds, int newEntries, Result newResult, Retention newRetention) {
        return new Run(
                id,
                key,
                digest,
                drawsNumbers,
                admittedAtMillis,
                deadlineMillis,
                newState,
                newRounds,
                newEntries,
                newResult,
                profile,
                newRetention,
                terms);
    }
}
