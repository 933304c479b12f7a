package reckon.task;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Canonical;
import reckon.columns.Hashes;
import reckon.columns.Scratch;
import reckon.duck.StatisticFunctions;
import reckon.operators.Aggregation;
import reckon.operators.Window;
import reckon.plan.AggregateCall;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.OrderSensitivity;
import reckon.plan.ReckonException;
import reckon.plan.Rel;
import reckon.plan.Statistic;
import reckon.plan.WindowCall;

/**
 * Runs in DuckDB a window, or an aggregate that holds its groups' values, on a few keys at a time. DuckDB cannot spill
 * what such calls hold, and their need is not known ahead. So rows that turn out not to fit are split by key and tried
 * again, until one key is left.
 */
record KeyedQuery(Task task, SqlOperators sql, Rel rel, List<Column> keys, List<Column> wanted) {
    /** With more, DuckDB would spill the rows themselves, which is far slower than splitting them. */
    private static final int INPUT_SHARE = 2;
    /** Keys whose hashes differ have parted long before. */
    private static final int MOST_SPLITS = 8;

    private static final int HASH_BUCKETS = 1024;

    private static final Set<String> HOLD_VALUES =
            Set.of("median", "mad", "quantile", "quantile_cont", "quantile_disc", "histogram");
    /** With up to two arguments, these hold one row, whatever their order. */
    private static final Set<String> PICK_A_ROW = Set.of(
            "first", "last", "any_value", "arbitrary", "arg_max", "argmax", "max_by", "arg_min", "argmin", "min_by");

    KeyedQuery {
        rel = FrameTrees.withDestroyedFirst(rel);
    }

    static boolean suits(Rel rel) {
        return switch (rel) {
            case Rel.Aggregate r ->
                !Aggregation.supports(r)
                        && (Aggregation.supportsHeld(r)
                                || r.calls().stream()
                                        .anyMatch(r.keys().isEmpty() ? OneGroup::canSortFor : KeyedQuery::holdsValues));
            case Rel.Window r ->
                !Window.supports(r)
                        && (holdsFrames(r)
                                || LargeWindow.takesFramesAsGroups(r)
                                || !r.keys().isEmpty());
            default -> false;
        };
    }

    /** Whether DuckDB would build trees of states that must be held against its memory. */
    static boolean holdsFrames(Rel rel) {
        return treeBytesPerRow(rel) > 0 || FrameTrees.canEndTheProcess(rel);
    }

    /** What the exact statistics of a window hold beside its rows, apart from the sums. */
    private static double treeBytesPerRow(Rel rel) {
        List<WindowCall> calls = rel instanceof Rel.Window window ? window.calls() : List.of();
        return calls.stream()
                .filter(call -> !OrderSensitivity.onlyRounds(call.call()) && !isOfWholePartition(call, rel))
                .flatMap(call -> Statistic.of(call.call()).stream())
                .mapToDouble(statistic -> StatisticFunctions.stateBytes(statistic) / FrameTrees.ROWS_PER_STATE)
                .sum();
    }

    private static boolean isOfWholePartition(WindowCall call, Rel rel) {
        return FrameTrees.isOfWholePartition(call, (Rel.Window) rel);
    }

    static boolean holdsValues(AggregateCall call) {
        return HOLD_VALUES.contains(call.function())
                || call.distinct()
                || !(call.orderBy().isEmpty()
                        || (PICK_A_ROW.contains(call.function())
                                && call.arguments().size() <= 2));
    }

    BatchStream run(BatchStream rows) {
        return keys.isEmpty() ? alone(task.hold().addAll(rows)) : run(rows, 0);
    }

    private BatchStream run(BatchStream rows, int splits) {
        HeldRows held = task.hold();
        long bytes = 0;
        for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
            held.add(batch);
            bytes += JoinRoom.bytesOf(batch, batch);
            if (bytes > task.slot().duckBytes() / INPUT_SHARE || !isSafe(held.rows())) {
                return inParts(Streams.followedBy(held.take(), rows), splits);
            }
        }
        if (held.rows() == 0) {
            return held.take();
        }
        if (rel instanceof Rel.Window window && OrderSensitivity.needsPartitionsAlone(window)) {
            return hasOneKey(held) ? alone(held) : inParts(held.take(), splits);
        }
        return inJava(held).orElseGet(() -> inDuckDb(held, splits));
    }

    /** Empty, with the rows still held, if Java lacks a call or the room. */
    private Optional<BatchStream> inJava(HeldRows held) {
        if (!(rel instanceof Rel.Aggregate aggregate && Aggregation.supportsHeld(aggregate))) {
            return Optional.empty();
        }
        Aggregation aggregation = new Aggregation(aggregate, layout());
        MemoryBudget.Share share = task.budget().share();
        BatchStream rows = task.whileWanted(held.read());
        for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
            try (Scratch scratch = Scratch.open()) {
                aggregation.add(scratch.view(batch));
            }
            if (!share.demand(Aggregates.GROWTH * aggregation.sizeInBytes())) {
                share.release();
                return Optional.empty();
            }
        }
        held.close();
        share.resize(aggregation.sizeInBytes());
        return Optional.of(Streams.pick(Streams.atEnd(aggregation.finish(), share::release), rel.columns(), wanted));
    }

    private BatchStream inDuckDb(HeldRows held, int splits) {
        HeldRows results = task.hold();
        try (BatchStream query = sql.runAlone(rel, List.of(task.whileWanted(held.read())), wanted)) {
            results.addAll(query);
        } catch (ReckonException e) {
            if (e.kind() != ReckonException.Kind.MEMORY) {
                throw e;
            }
            results.close();
            return inParts(held.take(), splits);
        }
        held.close();
        return results.take();
    }

    private BatchStream inParts(BatchStream rows, int splits) {
        List<HeldRows> parts = KeyParts.split(task, rows, new Canonical(keys, layout()), MOST_SPLITS + splits);
        return Streams.concatenate(Lists.<HeldRows, Supplier<BatchStream>>map(parts, part -> () -> {
            if (part.rows() == 0) {
                return part.take();
            }
            return splits == MOST_SPLITS || hasOneKey(part)
                    ? alone(part)
                    : run(task.whileWanted(part.take()), splits + 1);
        }));
    }

    private BatchStream alone(HeldRows rows) {
        if (rel instanceof Rel.Aggregate aggregate) {
            return inJava(rows).orElseGet(() -> new OneGroup(task, sql, aggregate, wanted).run(rows));
        }
        HeldRows results = task.hold();
        try (BatchStream query = windowOver(rows)) {
            results.addAll(query);
        } catch (ReckonException e) {
            if (e.kind() != ReckonException.Kind.MEMORY) {
                throw e;
            }
            results.close();
            if (!(rel instanceof Rel.Window window && LargeWindow.takesFramesAsGroups(window))) {
                throw framesDoNotFit();
            }
            BatchStream inTurn = new LargeWindow(task, sql, window).run(rows.take(), _ -> {
                throw framesDoNotFit();
            });
            return Streams.pick(inTurn, rel.columns(), wanted);
        }
        rows.close();
        return results.take();
    }

    private ReckonException framesDoNotFit() {
        List<String> names = Lists.distinct(Lists.map(((Rel.Window) rel).calls(), call -> call.function() + "()"));
        return Failures.shortage(
                "the frames of " + String.join(", ", names) + " over one partition do not fit",
                "use smaller partitions, or aggregate first");
    }

    private BatchStream windowOver(HeldRows rows) {
        if (!isSafe(rows.rows()) && !isSafe(largestPartition(rows))) {
            throw framesDoNotFit();
        }
        Fragment fragment = new Fragment(task.attempt().task());
        String input = fragment.add(layout(), task.whileWanted(rows.read()));
        return fragment.run(
                task.slot().database(),
                rel.mapInputs(_ -> new Rel.Values(layout(), List.of())),
                wanted,
                Evaluator.serving(input));
    }

    private boolean isSafe(long rows) {
        return FrameTrees.areSafe(rel, rows, task.slot().duckBytes());
    }

    /** With the few others that have a like hash. */
    private long largestPartition(HeldRows rows) {
        if (keys.isEmpty()) {
            return rows.rows();
        }
        Canonical canonical = new Canonical(keys, keys);
        BatchStream ofKeys = rows.read(false, Batches.positions(keys, layout()));
        long[] counts = new long[HASH_BUCKETS];
        for (Batch batch = ofKeys.next(); batch != null; batch = ofKeys.next()) {
            long[] hashes = Hashes.ofRows(canonical.of(batch));
            for (int row = 0; row < batch.rows(); row++) {
                counts[Math.floorMod(hashes[row], HASH_BUCKETS)]++;
            }
        }
        return Arrays.stream(counts).max().orElseThrow();
    }

    private boolean hasOneKey(HeldRows rows) {
        Canonical canonical = new Canonical(keys, keys);
        BatchStream ofKeys = rows.read(false, Batches.positions(keys, layout()));
        Long first = null;
        for (Batch batch = ofKeys.next(); batch != null; batch = ofKeys.next()) {
            long[] hashes = Hashes.ofRows(canonical.of(batch));
            for (int row = 0; row < batch.rows(); row++) {
                first = first == null ? hashes[row] : first;
                if (hashes[row] != first) {
                    return false;
                }
            }
        }
        return true;
    }

    private List<Column> layout() {
        return rel.inputs().getFirst().columns();
    }
}
