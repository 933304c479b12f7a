package reckon.schedule.direct;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import reckon.plan.RunSettings;
import reckon.plan.StagePlan;
import reckon.plan.TaskReport;
import reckon.plan.revise.Made;
import reckon.protocol.WorkerInfo;
import reckon.schedule.RunFigures;
import reckon.schedule.StoredWork;

/** One execution of a run, with its plan as the {@link Host} has decoded it. The host's rules for calls hold here too. */
public interface HostedRun {
    /** The search for a better plan, during which the execution goes on. */
    interface Review {
        /** The encoded plan that should follow, once there is one. */
        Optional<byte[]> found();

        /**
         * Starts a search if there is news, and none is under way or has found a plan.
         *
         * @return whether a plan may still come of what is known now
         */
        boolean look(Made made, Supplier<List<WorkerInfo>> alive);
    }

    StagePlan stages();

    RunSettings settings();

    StoredWork storedWork();

    /** Empty if the plan cannot change. */
    Optional<Review> review();

    /** How many checks its pipeline has. */
    int checks();

    /** Present if the run has failed, and these stages only run its checks. */
    Optional<Inquest> inquest();

    /** Answers with the encoded plan of the checks that the inquest tries next, or with none if it cannot be made. */
    void planChecks(Inquest inquest, Consumer<Optional<byte[]>> then);

    /** Whether the error says that a check has found rows. */
    default boolean hasRowsToKeep(String error) {
        return false;
    }

    /** Keeps the files of a plan that {@link Inquest#keepsRows}, if it can, and then answers. */
    default void keepRows(List<TaskReport> reports, Runnable then) {
        then.run();
    }

    /** As {@link Effects#scanned}. */
    void scanned(List<TaskReport> reports);

    void commit(List<TaskReport> reports, RunFigures figures);

    /** What holds up the commit, or the failure. */
    Optional<String> commitWaitsFor();
}
