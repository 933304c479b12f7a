package reckon.task;

import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import reckon.duck.Database;
import reckon.input.catalog.Catalog;
import reckon.input.site.LocalSite;
import reckon.plan.Format;
import reckon.plan.RunSettings;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.sql.Sql;

/**
 * A made-up Parquet file with the common kinds of columns. Each variant has other numbers of distinct values, since
 * compiled code is thrown away when it meets a width, a run or a NULL that it has never seen.
 */
final class WarmUpRows {
    private static final String ROWS = """
            SELECT (hash(i * 9 // 10) >> 24 + $variant)::BIGINT AS id,
                   (hash(i) % (900 >> $variant))::INTEGER AS small,
                   (hash(i + 1) % (2 + $variant * 3))::INTEGER AS tiny,
                   (hash(i // 3000) % 3 + (hash(i + 2) % 200 = 0)::INTEGER)::INTEGER AS steady,
                   (pow(hash(i + 3) % 100000 / 1e5, 1 + $variant * 3) * 400000)::BIGINT AS skewed,
                   (hash(i + 4) % 5000 * 7919000)::BIGINT AS sparse,
                   'kind ' || (hash(i + 5) % (7 + $variant * 13)) AS word,
                   CASE WHEN hash(i + 6) % 300 = 0 THEN 'rare' ELSE 'usual' END AS state,
                   left(md5((i * 19 // 20)::VARCHAR), 32 - $variant * 8) AS code,
                   CASE WHEN hash(i + 7) % 9 > $variant THEN 'Name of ' || hash(i) % 9999999 END AS name,
                   (hash(i + 8) % 999999 / 100)::DECIMAL(9, 2) AS price,
                   CASE WHEN hash(i + 9) % (2 + $variant * 40) = 0 THEN (i % 9999 / 100)::DECIMAL(9, 2) END AS fee,
                   make_timestamp((1.6e15::BIGINT + (i + hash(i + 10) % 9000) * 1000000)::BIGINT) AS moment,
                   make_timestamp((1.6e15::BIGINT + hash(i + 11) % 99999999 * 1000)::BIGINT) AS instant,
                   hash(i + 12) % 50 = 0 AS flag,
                   hash(i + 13) % 77777 / 7 AS ratio
            FROM range($rows) t(i)""";

    static final int VARIANTS = 3;

    private WarmUpRows() {}

    /** Into the run's input folder. */
    static Source write(Database database, RunSettings settings, int variant, int rows) {
        String file = "rows-" + variant + "-" + rows + ".parquet";
        String query = ROWS.replace("$variant", "" + variant).replace("$rows", "" + rows);
        database.execute(
                "COPY (" + query + ") TO "
                        + Sql.literal(Path.of(settings.input(), file).toString()) + " (ROW_GROUP_SIZE 60000)",
                List.of());
        try (LocalSite site = LocalSite.ofMadeUpFiles();
                Catalog catalog = Catalog.shared(site, settings.input(), settings.warehouse())) {
            return catalog.pin(new SourceSpec.Files(Format.PARQUET, List.of(file), new TreeMap<>()));
        }
    }
}
