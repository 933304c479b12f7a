package reckon.ledger;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.WarehouseMark;
import reckon.plan.cost.Measurements;
import reckon.plan.index.Amendment;
import reckon.plan.night.Night;
import reckon.plan.published.Publication;
import reckon.plan.published.Receipt;
import reckon.plan.published.RunProfile;

/** A request to change the ledger. The log holds only what the leader makes of it. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Command {
    /** A step of one run. It counts only if it enters the log in the term of the leader that decided on it. */
    sealed interface Step extends Command {
        String runId();

        long term();
    }

    /**
     * Starts a run, or finds the one that has this key. Answered by {@link Reply.Admitted}.
     *
     * @param digest of the SQL, the variables and the input files
     * @param deadlineMillis since the epoch, or 0 for none; the leader enforces it
     * @param plan opaque, of any size, and kept until the run is visible or fails
     * @param seen the sorted ids of the runs that {@code published/} showed to the plan, and a hash of the claims that it read
     */
    record Admit(
            String key,
            String digest,
            boolean drawsNumbers,

            long admittedAtMillis,
            long deadlineMillis,
            byte[] plan,
            RunProfile profile,
            List<String> seen,
            Terms terms)
            implements Command {
        public Admit {
            terms = Objects.requireNonNullElse(terms, Terms.NORMAL);
            profile = Objects.requireNonNullElse(profile, RunProfile.UNRECORDED);
            seen = Objects.requireNonNullElse(seen, List.of());
        }

        public Admit(
                String key,
                String digest,
                boolean drawsNumbers,
                long admittedAtMillis,
                long deadlineMillis,
                byte[] plan,
                RunProfile profile,
                List<String> seen) {
            this(key, digest, drawsNumbers, admittedAtMillis, deadlineMillis, plan, profile, seen, Terms.NORMAL);
        }

        public Admit on(Terms other) {
            return new Admit(key, digest, drawsNumbers, admittedAtMillis, deadlineMillis, plan, profile, seen, other);
        }

        /** Of a run whose tables are not known. */
        public Admit(
                String key,
                String digest,
                boolean drawsNumbers,
                long admittedAtMillis,
                long deadlineMillis,
                byte[] plan) {
            this(key, digest, drawsNumbers, admittedAtMillis, deadlineMillis, plan, RunProfile.UNRECORDED, List.of());
        }
    }

    /**
     * An admission that its client may repeat. Answered like that, unless the submission has ended.
     *
     * @param ticket names the submission
     * @param repeats the id of the run whose time and snapshots its plan has, if its key had one
     * @param comparedWith the {@link LedgerView#lineage} with which its client has compared its notes, if it keeps any
     */
    record Submit(
            String ticket,
            Admit admit,
            @Nullable String repeats,
            @Nullable String comparedWith) implements Command {
        public Submit(String ticket, Admit admit) {
            this(ticket, admit, null, null);
        }

        /** Begins the name of a submission whose client gave no ticket, and which may so be a repeat of any other. */
        public static final String NO_TICKET = "none-";
    }

    /**
     * Gives a queued run a plan for what {@code published/} shows now, or one that is being made again a plan of this
     * release. Answered by {@link Reply.Changed}.
     */
    record Replan(String runId, long term, Admit admit) implements Step {}

    /**
     * Records a submission that was turned away: also as a failed run, if its key is free.
     *
     * @param mistake whether it was the user's
     */
    record Refuse(Refusal refusal, @Nullable String ticket, boolean mistake) implements Command {
        public Refuse(Refusal refusal) {
            this(refusal, null, false);
        }
    }

    /**
     * One round. Answered by {@link Reply.Verdicts}.
     *
     * @param lost names of things, such as attempts, on which no item of this execution may rest from now on
     */
    record Agree(String runId, long term, int execution, List<Item> items, List<String> lost) implements Step {}

    /** Forgets every item of an execution and starts the next. Answered by {@link Reply.Changed}. */
    record Restart(String runId, long term, int execution) implements Step {}

    /** A {@link Restart} with another plan for the same input. A committed run keeps the plan that made its files. */
    record Revise(String runId, long term, int execution, byte[] plan) implements Step {}

    /**
     * Commits a run. Answered by {@link Reply.Changed}, also when it is repeated.
     *
     * @param seriesSeen where the series stood for the tasks that numbered
     * @param drawn how many numbers the run used of each series
     * @param summary the run's figures, as opaque JSON
     * @param night the run's, with the record of its input
     */
    record Publish(
            String runId,
            long term,
            int execution,
            SortedMap<String, Long> seriesSeen,
            SortedMap<String, Long> drawn,
            List<OutputFile> files,
            String summary,
            @Nullable Night night)
            implements Step {
        /** Of a run without such a record. */
        public Publish(
                String runId,
                long term,
                int execution,
                SortedMap<String, Long> seriesSeen,
                SortedMap<String, Long> drawn,
                List<OutputFile> files,
                String summary) {
            this(runId, term, execution, seriesSeen, drawn, files, summary, null);
        }
    }

    /**
     * Ends a trial whose output can be read, if it breaks no rule that a commit would. Answered by {@link Reply.Changed},
     * also when it is repeated.
     */
    record EndTrial(
            String runId,
            long term,
            int execution,
            SortedMap<String, Long> drawn,
            String summary,
            String output,
            long nowMillis)
            implements Step {}

    /**
     * Records the trial that is to hold the rows which a failing run's checks have found. Answered by {@link Reply.Changed}
     * with that trial, also when it is repeated.
     */
    record KeepFindings(String runId, long term, long nowMillis) implements Step {}

    /** Forgets a trial that has ended, so that its files can go. */
    record Expire(String runId) implements Command {}

    /** @param sinceMillis since when nothing of an undecided run has moved, or 0 once it moves again */
    record StandStill(String runId, long term, long sinceMillis) implements Step {}

    /** Replaces {@link LedgerView#machines}. */
    record NoteMachines(SortedMap<String, Long> machines) implements Command {}

    /**
     * Ends a run that is not committed. Answered by {@link Reply.Changed}.
     *
     * @param execution the one that has failed, so that a failure which comes late or twice ends no later one
     */
    record Fail(String runId, long term, int execution, String error, String summary) implements Step {
        /** For a cause that holds for every execution, such as a deadline. */
        public static final int ANY_EXECUTION = -1;

        public Fail(String runId, long term, String error, String summary) {
            this(runId, term, ANY_EXECUTION, error, summary);
        }

        public static boolean concerns(int failed, int current) {
            return failed == ANY_EXECUTION || failed == current;
        }
    }

    /** Ends a queued run as refused, for what its first plan would have been refused for. */
    record TurnAway(String runId, long term, String error) implements Step {}

    /**
     * A user's wish to end a run that is not committed. Answered by {@link Reply.Changed}.
     *
     * @param tickets of the key's submissions that are still being planned, beside those that are announced
     * @param ticket names the wish, so that its repeat ends nothing more
     * @param onlyOf the submitter whose run and announced submissions it ends, or null for everyone's
     */
    record Cancel(
            String key,
            List<String> tickets,
            @Nullable String ticket,
            @Nullable String onlyOf) implements Command {
        public Cancel(String key) {
            this(key, List.of(), null);
        }

        public Cancel(String key, List<String> tickets, @Nullable String ticket) {
            this(key, tickets, ticket, null);
        }

        boolean mayEnd(@Nullable String submitter) {
            return onlyOf == null || onlyOf.equals(submitter);
        }
    }

    /** It changes nothing if the ticket is known. */
    record Announce(Announcement submission) implements Command {}

    /** Keeps what a request has chosen or was answered, for its repeats. The first text of a ticket stands. */
    record Remember(String ticket, String text) implements Command {}

    /** Notes that a run's failure would outlast the ledger, and so may be told. */
    record ConfirmFailure(String runId) implements Command {}

    /**
     * Notes that a committed run is visible, and moves its series on. Answered by {@link Reply.Changed}.
     *
     * @param mark where the warehouse's logbook stood then
     */
    record MarkPublished(String runId, @Nullable WarehouseMark mark) implements Command {}

    /**
     * Starts the execution after this one for a committed run whose files are lost. Its steps are those of any run, but
     * {@link Publish} only replaces the files, and {@link Fail} only ends the try. Answered by {@link Reply.Changed}.
     */
    record MakeAgain(String runId, long term, int execution) implements Step {}

    /**
     * Notes that the warehouse has recorded a committed run as void. Answered by {@link Reply.Changed}.
     *
     * @param keepsNumbers whether someone may have seen them
     */
    record MarkVoid(String runId, WarehouseMark mark, boolean keepsNumbers) implements Command {}

    /** Learns a run that another ledger committed and never made visible. If it is news, every unfinished run fails. */
    record Await(Publication publication) implements Command {}

    /**
     * Fails a run whose commit a recovery has found in no other place than this log. Answered by {@link Reply.Changed}.
     *
     * @param keepsNumbers whether it may have been visible, in a warehouse that is lost
     */
    record Discard(String runId, boolean keepsNumbers) implements Command {}

    /**
     * Notes that this ledger has taken a warehouse over.
     *
     * @param series as the warehouse knows them
     */
    record Bind(WarehouseMark mark, SortedMap<String, Long> series) implements Command {}

    /**
     * Hides a committed run from the runs that start later, so that its files can go. Answered by {@link Reply.Changed}.
     *
     * @param forget also if pipelines read its tables
     */
    record Retire(String key, boolean forget) implements Command {}

    /** Notes that the warehouse has only the run's record left. Answered by {@link Reply.Changed}. */
    record MarkRetired(String runId) implements Command {}

    /**
     * Learns the amendments to indexes that the warehouse's logbook has and the ledger lacks.
     *
     * @param mark where the logbook stood then; null during a recovery
     */
    record Amend(List<Amendment.Batch> batches, @Nullable WarehouseMark mark) implements Command {}

    /** Continues a series from an older system. */
    record StartSeries(String name, long last) implements Command {}

    /** Passes over numbers that were given out after the backup from which the cluster was restored. */
    record AdvanceSeries(String name, long last) implements Command {}

    /** Adds what the leader has measured since it last did so. No run waits for it. */
    record Measure(Measurements news) implements Command {}

    /** Notes what a reading of a published run's every byte has found. */
    record Check(RunCheck check) implements Command {}

    /** Adds a named token. */
    record Grant(Token token) implements Command {}

    record Revoke(String name) implements Command {}

    /**
     * Creates a project, or gives one other input roots.
     *
     * @param isNew whether it must not exist yet, unless with these very roots
     */
    record Declare(String project, List<String> inputRoots, boolean isNew) implements Command {}

    /** Once it is applied, a local read sees everything that was committed before it was submitted. */
    record NoOp() implements Command {}

    /** Learns the published runs that the ledger lacks, in this order. If there are any, every unfinished run fails. */
    record CatchUp(List<Receipt> receipts) implements Command {}

    /** Gives the ledger its id: once at first, and again after a recovery that may have lost entries. */
    record Identify(String ledgerId) implements Command {}

    /**
     * Notes that a majority has gone on by itself, perhaps without some entries that no client was told of. Workers may have
     * acted on those, so every run that has an execution gets one with a number that no earlier era has used.
     */
    record BeginEra(int era) implements Command {}
}
