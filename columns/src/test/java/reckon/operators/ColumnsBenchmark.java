package reckon.operators;

import static reckon.plan.SieveShape.USUAL;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Canonical;
import reckon.columns.Hashes;
import reckon.columns.KeyTable;
import reckon.columns.Pages;
import reckon.columns.RecordingPorts;
import reckon.columns.Router;
import reckon.columns.RowFilter;
import reckon.columns.RowFilters;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.columns.WordTable;
import reckon.plan.Column;
import reckon.plan.Edge;
import reckon.plan.Expr;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.Type;
import reckon.plan.WindowCall;
import reckon.sql.Sql;
import reckon.sql.database.Databases;

/** Times this module beside DuckDB, on one thread. The argument is a Parquet file of the settlement job's events. */
final class ColumnsBenchmark {
    private static final int REPEATS = 9;
    private static final String EVENTS = """
            SELECT event_id, shipment_id, event_type, leg, revision, status, depot_id, customer_id, carrier_id, service,
                   origin_zone, dest_zone, (weight_kg * 1000)::BIGINT AS weight_kg, (amount * 100)::BIGINT AS amount,
                   epoch_us(event_time) AS event_time, epoch_us(promised_by) AS promised_by,
                   epoch_us(received_at) AS received_at FROM""";

    private final Connection duck = DriverManager.getConnection("jdbc:duckdb:");
    private final List<Column> columns = new ArrayList<>();
    private final Batch all;

    private ColumnsBenchmark(String file) throws SQLException {
        Databases.execute(duck, "SET threads = 1; CREATE TABLE events AS " + EVENTS + " " + Sql.literal(file));
        ResultSet names = duck.createStatement().executeQuery("DESCRIBE events");
        while (names.next()) {
            Type type = names.getString(2).equals("VARCHAR") ? Type.VARCHAR : Type.BIGINT;
            columns.add(new Column(columns.size(), names.getString(1), type));
        }
        List<Vector> vectors = new ArrayList<>();
        for (Column column : columns) {
            vectors.add(load(column));
        }
        all = new Batch(((Vector.Longs) vectors.getLast()).values().length, vectors);
    }

    static void main(String[] arguments) throws Exception {
        ColumnsBenchmark benchmark = new ColumnsBenchmark(arguments[0]);
        benchmark.pages();
        benchmark.dedup();
        benchmark.sort();
        benchmark.lookups();
    }

    private void pages() throws Exception {
        List<Batch> input = batches(columns, 2048);
        System.out.printf("%d rows, %.1f bytes each in memory%n", all.rows(), perRow(Batches.sizeInBytes(all)));
        for (int partitions : new int[] {32, 500, 4000}) {
            Edge edge = new Edge(
                    0, 0, columns, new Edge.Routing.Hash(named("shipment_id")), partitions, Edge.Mode.KEEP, 0, 0);
            List<byte[]> pages = time("route to " + partitions, () -> {
                RecordingPorts ports = new RecordingPorts(partitions);
                Router router = new Router(edge, 0, ports, 64 << 20);
                input.forEach(router::add);
                router.finish();
                return ports.pages();
            });
            time("  decode and coalesce", () -> {
                var unread = pages.iterator();
                return drain(Batches.coalesce(() -> unread.hasNext() ? Pages.decode(unread.next()) : null, 2048));
            });
            LZ4Compressor lz4 = LZ4Factory.nativeInstance().fastCompressor();
            long compressed = time(
                    "  LZ4",
                    () -> pages.stream()
                            .mapToLong(page -> lz4.compress(page).length)
                            .sum());
            System.out.printf(
                    "  %d rows a page, %.1f bytes a row, %.1f with LZ4%n",
                    all.rows() / pages.size(),
                    perRow(pages.stream().mapToLong(page -> page.length).sum()),
                    perRow(compressed));
        }
        for (Column column : columns) {
            long bytes = batches(List.of(column), 4096).stream()
                    .mapToLong(batch -> Pages.encode(batch).length)
                    .sum();
            System.out.printf("%s %.1f, ", column.name(), perRow(bytes));
        }
        System.out.println();
        time("digest", () -> input.stream().mapToLong(Hashes::digest).sum());
    }

    private void dedup() throws Exception {
        List<Batch> input = batches(columns, 4096);
        List<SortKey> newest = List.of(descending("revision"), descending("received_at"), ascending("event_id"));
        Rel.Dedup rel =
                new Rel.Dedup(new Rel.Receive(0, columns), named("shipment_id", "event_type", "leg"), newest, columns);
        time("dedup, choosing", () -> filled(new Dedup(rel), input));
        System.out.println(time(
                        "dedup, whole",
                        () -> drain(filled(new Dedup(rel), input).finish())) + " winners");
        timeDuck("""
                FROM events QUALIFY row_number() OVER (PARTITION BY shipment_id, event_type, leg
                    ORDER BY revision DESC, received_at DESC, event_id) = 1""");
    }

    private void sort() throws Exception {
        List<Column> line = named("customer_id", "event_time", "shipment_id", "event_type", "leg", "amount");
        List<SortKey> order =
                line.subList(1, 5).stream().map(SortKey::ascending).toList();
        Ordering ordering = Ordering.of(line.subList(0, 1), order, List.of(), columns);
        time("sort", () -> Sorter.sort(ordering, ordering.keysOf(all), all.rows()));
        List<Batch> input = batches(line, 4096);
        WindowCall number = WindowCall.of(new Column(99, "line_no", Type.BIGINT), "row_number");
        Rel.Window rel = new Rel.Window(new Rel.Receive(0, line), line.subList(0, 1), order, line, List.of(number));
        time("window", () -> drain(filled(new Window(rel), input).finish()));
        timeDuck("""
                SELECT customer_id, event_time, shipment_id, event_type, leg, amount,
                    row_number() OVER (PARTITION BY customer_id ORDER BY event_time, shipment_id, event_type, leg)
                FROM events""");
        Ordering byText = new Ordering(List.of(ascending("event_id")), columns);
        time("sort by unique text", () -> Sorter.sort(byText, byText.keysOf(all), all.rows()));
        Batch cuts = Batches.slice(Batches.pick(all, Batches.positions(line, columns)), 0, 499);
        List<SortKey> whole = line.stream().map(SortKey::ascending).toList();
        AssignRange ranges = new AssignRange(
                new Rel.AssignRange(rel.input(), whole, rel.input(), number.result()), Batches.stream(List.of(cuts)));
        time(
                "assign 500 ranges",
                () -> input.stream()
                        .mapToInt(batch -> ranges.apply(batch).rows())
                        .sum());
        time("sample", () -> {
            Sample sample = new Sample(new Rel.Sample(rel.input(), List.of(), 0.001));
            return input.stream().mapToInt(batch -> sample.apply(batch).rows()).sum();
        });
    }

    private void lookups() throws Exception {
        List<Column> key = named("shipment_id");
        List<Batch> keys = batches(key, 4096);
        KeyTable table = time("build a key table", () -> new KeyTable(new Canonical(key, columns).of(all)));
        time(
                "probe it",
                () -> keys.stream().mapToInt(batch -> table.find(batch).length).sum());
        Batch bits = time("build a sieve", () -> {
            SieveBits builder =
                    new SieveBits(new Rel.SieveBits(new Rel.Receive(0, key), key, key.getFirst(), USUAL), 0, 1);
            keys.forEach(builder::add);
            return builder.finish(Batches.stream(keys));
        });
        timeFilter("sieve", new Sieve(key, USUAL, Batches.stream(List.of(bits))));
        Expr type = named("event_type").getFirst().ref();
        timeFilter(
                "filter words",
                RowFilters.compile(new Expr.In(type, List.of(new Expr.Literal(Type.VARCHAR, "SURCHARGE"))))
                        .orElseThrow());
        Expr carrier = named("carrier_id").getFirst().ref();
        timeFilter(
                "filter numbers",
                RowFilters.compile(new Expr.Compare(Expr.Comparison.LESS, carrier, Expr.bigint(200)))
                        .orElseThrow());
    }

    private void timeFilter(String name, RowFilter filter) throws Exception {
        List<Batch> input = batches(filter.columns(), 4096);
        int[] selected = new int[4096];
        time(
                name,
                () -> input.stream()
                        .mapToInt(batch -> filter.select(batch, selected))
                        .sum());
    }

    /** The result is summed, so that DuckDB pays nothing to hand rows over. */
    private void timeDuck(String query) throws Exception {
        time(
                "  the same in DuckDB",
                () -> duck.createStatement().execute("SELECT count(COLUMNS(*)) FROM (" + query + ")"));
    }

    private <T> T time(String name, Callable<T> work) throws Exception {
        var process = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        T result = null;
        double[] nanos = new double[REPEATS];
        long cpuStart = process.getProcessCpuTime();
        for (int i = 0; i < REPEATS; i++) {
            long start = System.nanoTime();
            result = work.call();
            nanos[i] = perRow(System.nanoTime() - start);
        }
        double cpu = perRow(process.getProcessCpuTime() - cpuStart) / REPEATS;
        double first = nanos[0];
        Arrays.sort(nanos);
        System.out.printf(
                "%-24s ns a row: best %6.1f, median %6.1f, first %6.1f, mean CPU %6.1f%n",
                name, nanos[0], nanos[REPEATS / 2], first, cpu);
        return result;
    }

    private double perRow(long total) {
        return (double) total / all.rows();
    }

    private static BlockingOperator filled(BlockingOperator operator, List<Batch> input) {
        input.forEach(operator::add);
        return operator;
    }

    private static long drain(BatchStream stream) {
        return Stream.generate(stream::next)
                .takeWhile(batch -> batch != null)
                .mapToLong(Batch::rows)
                .sum();
    }

    private List<Batch> batches(List<Column> wanted, int rows) {
        Batch picked = Batches.pick(all, Batches.positions(wanted, columns));
        return IntStream.iterate(0, from -> from < all.rows(), from -> from + rows)
                .mapToObj(from -> Batches.slice(picked, from, Math.min(rows, all.rows() - from)))
                .toList();
    }

    private List<Column> named(String... names) {
        return Stream.of(names)
                .flatMap(name -> columns.stream().filter(column -> column.name().equals(name)))
                .toList();
    }

    private SortKey ascending(String name) {
        return SortKey.ascending(named(name).getFirst());
    }

    private SortKey descending(String name) {
        return new SortKey(named(name).getFirst(), true, false);
    }

    /** Strings with few values get a dictionary, as they have in Parquet. */
    private Vector load(Column column) throws SQLException {
        List<Object> values = new ArrayList<>();
        ResultSet result = duck.createStatement().executeQuery("SELECT " + column.name() + " FROM events");
        while (result.next()) {
            values.add(result.getObject(1));
        }
        if (column.type().equals(Type.VARCHAR)) {
            Vector.Bytes strings =
                    Vectors.strings(values.stream().map(String::valueOf).toList());
            WordTable words = new WordTable();
            int[] codes = words.codesOf(strings, values.size());
            return words.size() > 1000 ? strings : new Vector.Dictionary(codes, words.words(), words.size(), null);
        }
        boolean[] nulls = new boolean[values.size()];
        IntStream.range(0, nulls.length).forEach(row -> nulls[row] = values.get(row) == null);
        return new Vector.Longs(
                values.stream()
                        .mapToLong(value -> value == null ? 0 : ((Number) value).longValue())
                        .toArray(),
                values.contains(null) ? nulls : null);
    }
}
