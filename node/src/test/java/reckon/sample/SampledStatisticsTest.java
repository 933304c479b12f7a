package reckon.sample;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import reckon.input.Scratch;
import reckon.input.format.Sample;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Format;
import reckon.plan.Pinning;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Type;
import reckon.planner.estimate.Estimator;
import reckon.sql.Sql;
import reckon.sql.database.Databases;

/** Estimates for a table of a billion rows, of which only eight stretches of 2,048 exist. */
class SampledStatisticsTest {
    private static final long ROWS = 1_000_000_000;
    private static final String STRETCH = """
            SELECT i // 4 AS sorted, CAST(hash(i) %% 5000000 AS BIGINT) AS scattered, CAST(hash(i + 1) %% 20 AS BIGINT) AS kind,
                   CASE WHEN hash(i + 2) %% 10 < 4 THEN 0 ELSE i END AS skewed, 'it''s ' || i %% 10 AS "odd ""name"
            FROM range(%d, %d + 2048) t(i)""";
    private static final Column SORTED = new Column(0, "sorted", Type.BIGINT);
    private static final Column SCATTERED = new Column(1, "scattered", Type.BIGINT);
    private static final Column KIND = new Column(2, "kind", Type.BIGINT);
    private static final Column SKEWED = new Column(3, "skewed", Type.BIGINT);
    private static final Column TEXT = new Column(4, "odd \"name", Type.VARCHAR);
    private static final Rel SCAN = new Rel.Scan(0, List.of(SORTED, SCATTERED, KIND, SKEWED, TEXT));

    private static SampledStatistics statistics;
    private static Estimator estimator;

    @BeforeAll
    static void sample() throws SQLException, IOException {
        List<Path> files = new ArrayList<>();
        try (Connection database = Databases.open(Databases.Settings.reading(List.of(Scratch.FOLDER)))) {
            for (long first = ROWS / 16; first < ROWS; first += ROWS / 8) {
                files.add(Scratch.newPath(".parquet"));
                Databases.execute(
                        database,
                        "COPY (" + STRETCH.formatted(first, first) + ") TO "
                                + Sql.literal(files.getLast().toString()));
            }
        }
        List<Sample> samples = new ArrayList<>();
        for (Path file : files) {
            samples.add(new Sample(Sample.Form.PARQUET, Files.readAllBytes(file), new TreeMap<>()));
        }
        List<Source> sources = List.of(source(ROWS), source(0));
        statistics = SampledStatistics.open(sources, source -> source.rows() == 0 ? List.of() : samples);
        files.forEach(Scratch::delete);
        estimator = new Estimator(new Pipeline(sources, List.of(), 5), statistics);
    }

    private static Source source(long rows) {
        return new Source(
                new SourceSpec.Files(Format.PARQUET, List.of("*.parquet"), new TreeMap<>()),
                SCAN.columns().stream()
                        .map(column -> new Source.Field(column.name(), column.type(), rows))
                        .toList(),
                List.of(new Source.PinnedFile("all.parquet", rows, "", rows, 8, List.of())),
                Pinning.NONE);
    }

    @AfterAll
    static void close() {
        statistics.close();
    }

    private static Rel kindBelow(Rel input, int limit) {
        return new Rel.Filter(input, new Expr.Compare(Expr.Comparison.LESS, KIND.ref(), Expr.bigint(limit)));
    }

    @Test
    void distinctKeysAreExtrapolatedWhetherSortedScatteredOrFew() {
        assertThat(estimator.distinct(SCAN, List.of(SORTED))).isCloseTo(ROWS / 4.0, withinPercentage(20));
        assertThat(estimator.distinct(SCAN, List.of(SCATTERED))).isCloseTo(5e6, withinPercentage(20));
        assertThat(estimator.distinct(SCAN, List.of(KIND, TEXT))).isEqualTo(200);
    }

    @Test
    void theHottestKeyAndTheWidthOfTextAreMeasured() {
        assertThat(estimator.hottestShare(SCAN, List.of(SKEWED))).isCloseTo(0.4, withinPercentage(10));
        assertThat(estimator.rowBytes(SCAN, List.of(KIND, TEXT))).isEqualTo(8 + 4 + 6);
    }

    @Test
    void aSecondFilterIsMeasuredAmongTheRowsThatPassedTheFirst() {
        assertThat(estimator.rows(kindBelow(kindBelow(SCAN, 2), 1))).isCloseTo(ROWS / 20.0, withinPercentage(15));
    }

    @Test
    void nothingIsEstimatedToBeEmpty() {
        assertThat(estimator.rows(kindBelow(SCAN, 0))).isBetween(1.0, ROWS / 16_384.0);
        assertThat(estimator.rows(kindBelow(new Rel.Scan(1, SCAN.columns()), 1)))
                .isEqualTo(1);
    }

    @Test
    void whatCouldTakeAnyTimeOrMemoryIsNotComputed() {
        Expr days = Expr.call("generate_series", Type.listOf(Type.BIGINT), KIND.ref());
        for (Expr costly : List.of(
                Expr.call("len", Type.BIGINT, days),
                Expr.call("levenshtein", Type.BIGINT, TEXT.ref(), TEXT.ref()),
                new Expr.Template(List.of("len(repeat(", ", 3))"), List.of(TEXT.ref()), Type.BIGINT))) {
            assertThat(statistics.selectivity(0, new Expr.IsNull(costly))).isEmpty();
            assertThat(statistics.keys(0, List.of(costly), Expr.Literal.TRUE)).isEmpty();
        }
        for (Expr cheap : List.of(
                Expr.call("length", Type.BIGINT, Expr.call("upper", Type.VARCHAR, TEXT.ref())),
                Expr.call("gcd", Type.BIGINT, KIND.ref(), SORTED.ref()))) {
            assertThat(statistics.selectivity(0, new Expr.IsNull(cheap))).isPresent();
        }
    }

    @Test
    void aPredicateThatRaisesOnTheSampleIsGuessed() {
        Expr raising = new Expr.Cast(TEXT.ref(), Type.BOOLEAN, false);
        assertThat(statistics.selectivity(0, raising)).isEmpty();
        assertThat(estimator.rows(new Rel.Filter(SCAN, raising))).isEqualTo(ROWS / 2.0);
        assertThat(statistics.selectivity(0, new Expr.IsNull(SKEWED.ref()))).isPresent();
    }
}
