package reckon.task;

import java.util.Collections;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Hashes;
import reckon.columns.Pages;
import reckon.columns.Router;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.operators.AssignRange;
import reckon.operators.BlockingOperator;
import reckon.operators.Dedup;
import reckon.operators.Window;
import reckon.plan.Column;
import reckon.plan.Edge;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.TaskPorts;
import reckon.plan.Type;
import reckon.plan.WindowCall;

/**
 * Rehearses the loops that operators have only for very many rows, so that the start-up cache has their profiles.
 * Otherwise all of a new worker's slots reach each of them together, and crawl in code that counts every branch.
 */
public final class LargeTasks {
    private static final Column ID = new Column(0, "id", Type.BIGINT);
    private static final Column KIND = new Column(1, "kind", Type.VARCHAR);
    private static final Column OWNER = new Column(2, "owner", Type.BIGINT);
    private static final Column TIME = new Column(3, "time", Type.BIGINT);
    private static final Column AMOUNT = new Column(4, "amount", Type.BIGINT);
    private static final Column NAME = new Column(5, "name", Type.VARCHAR);
    private static final Column RESULT = new Column(6, "result", Type.BIGINT);
    private static final List<Column> COLUMNS = List.of(ID, KIND, OWNER, TIME, AMOUNT, NAME);
    private static final List<Column> SORTED = COLUMNS.subList(0, 5);
    private static final Rel ROWS = new Rel.Receive(0, COLUMNS);
    private static final List<SortKey> ORDER = List.of(SortKey.ascending(OWNER), SortKey.ascending(TIME));

    private static final List<String> KINDS = List.of("first", "second", "third");
    private static final int PAGE_ROWS = 1200;
    private static final int PAGES = 500;
    private static final int RANGES = 256;

    /** A loop that runs once a task is optimised whole only after many calls. */
    private static final int SHORT_ROUNDS = 20;

    private static final TaskPorts NOWHERE = new TaskPorts() {
        @Override
        public Iterator<byte[]> receive(int edge) {
            return Collections.emptyIterator();
        }

        @Override
        public void send(int edge, int partition, byte[] page, int rows) {}

        @Override
        public boolean isCancelled() {
            return false;
        }
    };

    private LargeTasks() {}

    public static void rehearse() {
        List<byte[]> pages = IntStream.range(0, PAGES)
                .mapToObj(page -> Pages.encode(rowsFrom(page * PAGE_ROWS, PAGE_ROWS)))
                .toList();
        for (int round = 0; round < SHORT_ROUNDS; round++) {
            play(pages.subList(0, PAGES / 10));
        }
        play(pages);
        play(pages);
    }

    private static void play(List<byte[]> pages) {
        var dedup = new Dedup(new Rel.Dedup(
                ROWS, List.of(ID, KIND), List.of(new SortKey(TIME, true, false), SortKey.ascending(NAME)), COLUMNS));
        var ranges = new AssignRange(
                new Rel.AssignRange(ROWS, ORDER, new Rel.Receive(1, List.of(OWNER, TIME)), RESULT),
                Batches.stream(List.of(Batches.pick(rowsFrom(0, RANGES - 1), new int[] {OWNER.id(), TIME.id()}))));
        List<Column> routed = Lists.join(SORTED, List.of(RESULT));
        var edge = new Edge(0, 0, routed, new Edge.Routing.Direct(RESULT), RANGES, Edge.Mode.KEEP, 0, 0);
        var router = new Router(edge, 0, NOWHERE, Long.MAX_VALUE);
        int[] kept = Batches.positions(routed, Lists.join(COLUMNS, List.of(RESULT)));
        Streams.forEach(run(dedup, pages, COLUMNS), batch -> router.add(Batches.pick(ranges.apply(batch), kept)));
        var _ = router.finish();

        var window = new Window(new Rel.Window(
                new Rel.Receive(0, SORTED),
                List.of(OWNER),
                ORDER.subList(1, 2),
                SORTED,
                List.of(WindowCall.of(RESULT, "row_number"))));
        Streams.drain(run(window, pages, SORTED));
    }

    private static BatchStream run(BlockingOperator operator, List<byte[]> pages, List<Column> columns) {
        Streams.forEach(
                Pages.decode(pages.iterator(), Batches.positions(columns, COLUMNS), Folded.BATCH_ROWS), operator::add);
        return operator.finish();
    }

    /** One in twenty repeats the id and the kind of an earlier one, and some owners have very many. */
    private static Batch rowsFrom(int first, int count) {
        long[] seeds = LongStream.range(first, first + count)
                .map(row -> Hashes.mix(row % 20 == 0 ? row / 2 + 1 : row))
                .toArray();
        int[] kinds = IntStream.range(0, count)
                .map(row -> Math.floorMod(seeds[row], KINDS.size()))
                .toArray();
        boolean[] absent = Vectors.nullsWhere(count, row -> kinds[row] == 0);
        return new Batch(
                count,
                List.of(
                        new Vector.Longs(numbers(count, row -> seeds[row] >>> 24), null),
                        new Vector.Dictionary(kinds, Vectors.strings(KINDS), KINDS.size(), null),
                        new Vector.Longs(numbers(count, row -> seeds[row] >>> 48 >>> (seeds[row] & 15)), null),
                        new Vector.Longs(
                                numbers(
                                        count,
                                        row -> 1000 * (((seeds[row] >>> 8) & 0xFFFF) | ((long) (row % 3) << 16))),
                                null),
                        new Vector.Longs(numbers(count, row -> kinds[row] * (seeds[row] & 0xFFF)), absent),
                        Vectors.strings(IntStream.range(first, first + count)
                                .mapToObj(row -> HexFormat.of().toHexDigits(Hashes.mix(~row)))
                                .toList())));
    }

    private static long[] numbers(int count, IntToLongFunction ofRow) {
        return IntStream.range(0, count).mapToLong(ofRow).toArray();
    }
}
