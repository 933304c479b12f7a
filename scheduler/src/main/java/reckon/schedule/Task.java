package reckon.schedule;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reckon.plan.FileRead;
import reckon.protocol.Order;
import reckon.protocol.Result;
import reckon.schedule.policy.Cost;
import reckon.schedule.policy.StageTimes;

/** One task, and where its output is. */
final class Task {
    /** @param whole false if the worker may have forgotten some of the blocks */
    record Holder(Member member, long attempt, boolean whole) {}

    record Waiter(Attempt attempt, int edge) {}

    /** @param run the name of the execution that made it */
    record Origin(String run, Result result) {}

    final StageState stage;
    final int index;
    /** The machines on which all of its input files were pinned; null if it can run anywhere. */
    final @Nullable List<String> pinnedOn;

    /** Those, and the machines whose {@link LateCopies} it may use. It does not change while the task is queued. */
    @Nullable
    List<String> machines;

    /** What a late copy is held to. */
    List<FileRead> voucher = List.of();

    /** That of the first attempt whose blocks counted. Later attempts only make the same blocks again. */
    @Nullable
    Result result;

    /** That of the first attempt to finish, whose files are durable and are the ones to publish. */
    @Nullable
    Result finished;

    final List<Holder> holders = new ArrayList<>(2);
    /** Holders that lacked a block. Their inventories still list the attempt, which must not stop its rerun. */
    final List<Holder> spent = new ArrayList<>(0);

    final List<Attempt> live = new ArrayList<>(1);
    /** Attempts that cannot start until this task has run again. */
    final List<Waiter> waiters = new ArrayList<>(0);
    /** Workers on which it failed, or which could not get its input. */
    final List<Member> barred = new ArrayList<>(0);

    /** It has yet to finish, or its output is lost and needed. */
    boolean wanted = true;
    /** Something waits for it that could otherwise run. It does not change while the task is queued. */
    boolean urgent;
    /** The worker in whose queue it is. */
    @Nullable
    Member queuedAt;

    /** That worker's, when it was queued. */
    double ownerSlowness;

    long inputBytes;

    /** How long a worker without its input would take to get it. */
    double pullMillis;

    int attempts;
    /** Those of its attempts that ended for no fault of its own, and cost little. */
    int excused;

    int failures;
    /** Those of its attempts that lacked memory. */
    int shortages;

    /** Its latest attempts in a row that the store turned away, or that only unfit workers could make. */
    int throttles;

    int losses;
    /** Those of its attempts that were given up for a slow link. */
    int slowLinks;

    /** Workers whose own disk or input has failed it. */
    final List<Member> unfit = new ArrayList<>(0);

    /** Where its blocks are stored. Its next attempt fetches them, and needs no input. */
    Order.@Nullable Restore stored;

    /** The stored attempt that stands in for computing it. Null once it {@link #isComputed}. */
    @Nullable
    Origin origin;

    /** An attempt that counts has computed it. One that only restored its blocks has not, under whichever leader. */
    boolean isComputed;

    /** Its result is stored, or on its way. */
    boolean isRecorded;

    boolean isUploading;

    /** Its holder had freed some blocks when it was asked to store them. */
    boolean lacksBlocks;

    /** It is not restored again from what a look at the store finds. */
    boolean restoreFailed;

    /** False once it is to read its files, whatever rows are stored. */
    boolean reuses = true;

    Task(StageState stage, int index, @Nullable List<String> machines) {
        this.stage = stage;
        this.index = index;
        this.pinnedOn = machines;
        this.machines = machines;
    }

    boolean readsLateCopyOn(Member member) {
        return pinnedOn != null && !pinnedOn.contains(member.info.machine());
    }

    boolean isHeavy() {
        return inputBytes >= Backlog.LIGHT_BYTES;
    }

    Cost cost() {
        return new Cost(stage.times, StageTimes.Input.USUAL, pullMillis);
    }

    boolean canRunOn(Member member) {
        return !barred.contains(member) && (machines == null || machines.contains(member.info.machine()));
    }

    Member owner() {
        return Objects.requireNonNull(queuedAt);
    }

    Optional<Holder> wholeHolder() {
        return holders.stream().filter(Holder::whole).findFirst();
    }

    /** That of the attempt which computed it, whether in this run or for the shelf. */
    @Nullable
    Result knownResult() {
        return origin != null ? origin.result() : finished;
    }

    boolean canBeStored() {
        return finished != null && !lacksBlocks && hasWholeHolder();
    }

    boolean hasWholeHolder() {
        return holders.stream().anyMatch(Holder::whole);
    }

    @Override
    public String toString() {
        return "task " + index + " of " + stage;
    }
}
