package reckon.task;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Canonical;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Rel.JoinKey;
import reckon.sql.lower.MarkJoins;

/**
 * Runs any join in DuckDB, within the task's {@link JoinRoom}. If the right side does not fit, both sides are split by key
 * into parts on disk. What cannot be split, such as one large key, is a {@link ChunkedJoin}.
 *
 * @param join its inputs only name the columns of the two streams
 */
record SqlJoin(Task task, SqlOperators sql, Rel.Join join, List<Column> wanted) {
    static final int SPLITS = 3;
    /** With fewer right rows, comparing a left row with all of them takes no longer than sorting it. */
    static final int LEAST_SORTED_ROWS = 2000;

    BatchStream run(BatchStream left, BatchStream right) {
        return run(left, right, splittingKeys().isEmpty() ? 0 : SPLITS);
    }

    /** An EXISTS without keys. DuckDB compares all pairs to make marks, but not to find the same rows by a semi join. */
    boolean marksMatches() {
        return join.kind() == Rel.JoinKind.MARK && join.keys().isEmpty() && MarkJoins.isNeverNull(join);
    }

    private BatchStream run(BatchStream left, BatchStream right, int splitsLeft) {
        JoinRoom room = task.joinRoom();
        HeldRows held = task.hold();
        long bytes = 0;
        for (Batch batch = right.next(); batch != null; batch = right.next()) {
            held.add(batch);
            bytes += bytesOfRight(batch);
            if (bytes > room.offerBytes() || (marksMatches() && held.rows() >= LEAST_SORTED_ROWS)) {
                BatchStream all = Streams.followedBy(held.take(), right);
                return splitsLeft > 0 ? runInParts(left, all, splitsLeft) : new ChunkedJoin(this).run(left, all);
            }
        }
        long taken = bytes;
        room.take(taken);
        return Streams.atEnd(runFitting(left, held), () -> room.giveBack(taken));
    }

    /** For a right side that fits, which it closes. */
    BatchStream runFitting(BatchStream left, HeldRows right) {
        return new FittingJoin(this, right.take()).run(left);
    }

    long bytesOfRight(Batch rows) {
        int[] keys = Batches.positions(join.rightKeys(), join.right().columns());
        return JoinRoom.bytesOf(rows, Batches.pick(rows, keys));
    }

    private BatchStream runInParts(BatchStream left, BatchStream right, int splitsLeft) {
        List<HeldRows> rights = split(right, Lists.map(splittingKeys(), JoinKey::right), join.right(), splitsLeft);
        List<HeldRows> lefts = split(left, Lists.map(splittingKeys(), JoinKey::left), join.left(), splitsLeft);
        long allRows = rights.stream().mapToLong(HeldRows::rows).sum();
        return Streams.concatenate(IntStream.range(0, KeyParts.COUNT)
                .<Supplier<BatchStream>>mapToObj(part -> () -> run(
                        task.whileWanted(lefts.get(part).take()),
                        task.whileWanted(rights.get(part).take()),
                        rights.get(part).rows() == allRows ? 0 : splitsLeft - 1))
                .toList());
    }

    private List<HeldRows> split(BatchStream rows, List<Column> keys, Rel side, int salt) {
        return KeyParts.split(task, rows, new Canonical(keys, side.columns()), salt);
    }

    /** A NULL that equals nothing can make the mark of any left row NULL, whatever its key. */
    private List<JoinKey> splittingKeys() {
        return join.kind() == Rel.JoinKind.MARK ? Lists.filter(join.keys(), JoinKey::nullsEqual) : join.keys();
    }
}
