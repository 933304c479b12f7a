package reckon.transfer.deliver;

import static reckon.plan.ReckonException.Kind.DATA;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.output.ProxyOutputStream;
import reckon.plan.Lists;
import reckon.plan.Plural;
import reckon.plan.ReckonException;
import reckon.plan.Spelling;
import reckon.s3.S3Address;
import reckon.s3.S3Store;
import reckon.sql.Sql;
import reckon.transfer.Progress;
import reckon.transfer.Workbench;

/** The chosen tables of a run. A table's files are fetched and compared with their checksums when it is first read. */
public final class Parcel implements AutoCloseable {
    /** @param type as DuckDB names it */
    public record Column(String table, String name, String type) {
        public String sql() {
            return Sql.identifier(name);
        }

        public String label() {
            return table + "." + name;
        }

        /** @param target the type of the target's column, if it has one */
        public String misfit(Optional<String> target) {
            return "%s is %s, and the target%s"
                    .formatted(label(), type, target.map("'s is "::concat).orElse(" lacks it"));
        }
    }

    public final PublishedRun run;
    public final List<String> tables;

    /** Those that were chosen, but which only earlier versions have. Their old rows can be deleted by themselves. */
    public final List<String> former;

    private final Supplier<S3Store> store;
    private final Progress progress;
    public final Workbench bench;
    private final Map<String, String> scans = new HashMap<>();
    private long rowsDone;

    /** @param chosen none for all */
    public Parcel(PublishedRun run, List<String> chosen, Supplier<S3Store> store, Progress progress)
            throws IOException {
        this.run = run;
        this.store = store;
        this.progress = progress;
        tables = Lists.filter(run.choose(chosen), List.copyOf(run.tables())::contains);
        former = Lists.filter(run.choose(chosen), name -> !tables.contains(name));
        bench = new Workbench(run.files().stream()
                .filter(file -> !S3Address.matches(file.location()))
                .map(file -> Path.of(file.location(), "..").normalize())
                .distinct()
                .toList());
    }

    /** Removes a target's column of this name, or else of this name in another case. */
    public static <T> Optional<T> take(List<T> columns, Function<T, String> nameOf, String name) {
        Optional<T> found = columns.stream()
                .filter(column -> Spelling.same(nameOf.apply(column), name))
                .min(Comparator.comparing(column -> !nameOf.apply(column).equals(name)));
        found.ifPresent(columns::remove);
        return found;
    }

    public static ReckonException misfits(String target, List<String> columns) {
        return new ReckonException(
                ReckonException.Kind.USAGE,
                "%s cannot hold these columns exactly. Alter that table, or cast them in the pipeline. Nothing was delivered.\n  %s"
                        .formatted(target, String.join("\n  ", columns)));
    }

    public SortedMap<String, Long> rows() {
        SortedMap<String, Long> rows = new TreeMap<>();
        tables.forEach(table -> rows.put(table, run.rowsOf(table)));
        return rows;
    }

    void requireOwnTables() {
        if (!former.isEmpty()) {
            throw run.lacks(former.getFirst());
        }
    }

    void tell(String news) {
        progress.tell(news);
    }

    public void report(String step) {
        report(0, step);
    }

    private void report(long moreRows, String step) {
        long all = tables.stream().mapToLong(run::rowsOf).sum();
        progress.at(Math.min(1, (rowsDone + moreRows) / Math.max(1.0, (double) all)), step);
    }

    public List<Column> columnsOf(String table) throws IOException {
        return Lists.map(bench.describe("FROM " + scanOf(table)), row -> new Column(table, row.get(0), row.get(1)));
    }

    /** Writes these expressions of each row, as {@link Workbench#csv} does. */
    void write(String table, List<String> expressions, boolean quoteAll, OutputStream out) throws IOException {
        count(table, bench.csv(select(table, expressions), quoteAll, reporting(table, out)));
    }

    /** A query of these expressions for each row. */
    public String select(String table, List<String> expressions) throws IOException {
        return "SELECT " + String.join(", ", expressions) + " FROM " + scanOf(table);
    }

    /** To be called when a table has been read. */
    public void count(String table, long rows) {
        if (rows != run.rowsOf(table)) {
            throw new ReckonException(
                    DATA,
                    "%s has %s, and was published with %d".formatted(table, Plural.of(rows, "row"), run.rowsOf(table)));
        }
        rowsDone += rows;
    }

    private OutputStream reporting(String table, OutputStream target) {
        return new ProxyOutputStream(target) {
            private long lines;

            @Override
            public void write(byte[] bytes, int start, int length) throws IOException {
                super.write(bytes, start, length);
                for (int i = start; i < start + length; i++) {
                    lines += bytes[i] == '\n' ? 1 : 0;
                }
                report(Math.min(lines, run.rowsOf(table)), "writing " + table);
            }
        };
    }

    private String scanOf(String table) throws IOException {
        String scan = scans.get(table);
        if (scan == null) {
            List<String> paths = new ArrayList<>();
            for (PublishedRun.File file : run.filesOf(table)) {
                report("checking " + table);
                paths.add(Sql.glob(
                        checked(file, scans.size() + "-" + paths.size()).toString()));
            }
            scan = "read_parquet(%s, hive_partitioning = false)".formatted(Sql.list(paths));
            scans.put(table, scan);
        }
        return scan;
    }

    private Path checked(PublishedRun.File file, String name) throws IOException {
        boolean remote = S3Address.matches(file.location());
        Path local = remote ? bench.temporary(name) : Path.of(file.location());
        if (!(remote ? store.get().download(S3Address.parse(file.location()), local) : Files.exists(local))) {
            throw new ReckonException(
                    DATA,
                    "This machine does not find %s. Deliver from one that sees the warehouse."
                            .formatted(file.location()));
        }
        if (file.crc32c() != null
                && file.crc32c()
                        != (int)
                                FileUtils.checksum(local.toFile(), new CRC32C()).getValue()) {
            throw new ReckonException(DATA, file.location() + " has changed since it was published");
        }
        return local;
    }

    @Override
    public void close() {
        bench.close();
    }
}
