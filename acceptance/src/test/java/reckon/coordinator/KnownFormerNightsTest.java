package reckon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.known.ExpectedToFail;
import reckon.api.ApiJson;
import reckon.api.PipelineRequest;
import reckon.input.SharedRows;
import reckon.input.SharedRows.Likeness;
import reckon.ledger.Execution;
import reckon.ledger.Run;
import reckon.plan.Json;
import reckon.plan.Retention;
import reckon.plan.RunProfile;
import reckon.plan.StagePlan;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.night.Billed;
import reckon.plan.night.Night;
import reckon.plan.night.Resemblance;
import reckon.plan.night.RowSample;
import reckon.plan.night.Sketch;
import reckon.sql.Sql;

/** The known issues of the guard for nights of earlier releases. */
class KnownFormerNightsTest {
    @TempDir
    Path folder;

    @Test
    void aNightIsStillADoubtAfter35Days() {
        assertThat(twinAfter(36, 63)).isEqualTo("old");
    }

    @Test
    void andAfter64LaterNightsOfItsRelease() {
        String twin = twinAfter(36, 64);
        ExpectedToFail.because(
                "only so many are compared with new files that have another count of rows",
                () -> assertThat(twin).isEqualTo("old"));
    }

    @Test
    void aLargeTableIsKnownByItsIdsAfterItsTimesAreCorrectedByADay() {
        assertThat(likenessOfTablesOf(1 << 20)).isEqualTo(Likeness.ALIKE);
        Likeness large = likenessOfTablesOf(1 << 30);
        ExpectedToFail.because(
                "of a table over 64 MiB only the times are compared",
                () -> assertThat(large).isNotEqualTo(Likeness.OTHER));
    }

    @Test
    void aNightOfRelease060IsKnownUnderALaterEndBesideAnotherConstant() {
        String none = Night.hashOf(List.of());
        Night monday = filtered(Map.of("all", "a", "unsampled", "a"));
        Function<String, Resemblance> later = rest -> Resemblance.of(
                        filtered(Map.of(
                                "all", "b", "unsampled", "b", "bounds", new Night.Bounds(none, "b", rest, none, none))),
                        monday)
                .orElseThrow();
        assertThat(later.apply(none).outweighsVariables()).isTrue();
        ExpectedToFail.because(
                "it has one hash for the bound and the constant",
                () -> assertThat(later.apply("status").outweighsVariables()).isTrue());
    }

    private static Night filtered(Map<String, Object> filters) {
        Sketch rows = new Sketch(Long.MAX_VALUE, List.of(1L, 2L, 3L));
        RowSample sample =
                new RowSample(rows, new TreeMap<>(), new TreeMap<>(), null, new RowSample.Passed(3, true, rows));
        Billed events = new Billed(0, List.of(0), "a.csv", List.of(), "", "", "", null, List.of(), null, sample);
        return Json.TEXT.convertValue(
                Map.of(
                        "mayOverlap",
                        false,
                        "variables",
                        Map.of(),
                        "selection",
                        "",
                        "filters",
                        filters,
                        "sources",
                        List.of(events)),
                Night.class);
    }

    private String twinAfter(int days, int nights) {
        PipelineRequest request = ApiJson.MAPPER.convertValue(
                Map.of(
                        "sql",
                        "CREATE TABLE t AS SELECT getvariable('day') FROM 'new.csv';",
                        "input",
                        folder.toString(),
                        "variables",
                        Map.of("day", "99")),
                PipelineRequest.class);
        StagePlan stages = new StagePlan(List.of(), List.of(), List.of(), List.of(), List.of());
        ActiveRun active = new ActiveRun(
                run("new", Duration.ofDays(days)),
                new Execution(new byte[0], List.of(), 0, new TreeMap<>(), new TreeMap<>(), new TreeSet<>()),
                new AdmittedPlan(request, stages, null, List.of(), new TreeMap<>()),
                folder.toString());
        Night night = Json.TEXT.convertValue(
                Map.of(
                        "mayOverlap",
                        false,
                        "variables",
                        Map.of(),
                        "sources",
                        List.of(Map.of("source", 0, "merged", List.of()))),
                Night.class);
        List<Run> rivals = Stream.concat(IntStream.range(0, nights).mapToObj(day -> "night-" + day), Stream.of("old"))
                .map(key -> run(key, Duration.ZERO))
                .toList();
        return new FormerTables(active, night, List.of(), 100).among(rivals, List.of());
    }

    private static Run run(String key, Duration admitted) {
        Run.Result result = new Run.Result(new TreeMap<>(), "", "");
        return new Run(
                key,
                key,
                key,
                true,
                admitted.toMillis(),
                0,
                Run.State.PUBLISHED,
                0,
                0,
                result,
                RunProfile.UNRECORDED,
                Retention.KEPT);
    }

    private Likeness likenessOfTablesOf(long bytes) {
        try (SharedRows rows = new SharedRows(false, false)) {
            return rows.compare(lines(4, bytes), lines(5, bytes), List.of(), Instant.parse("2027-01-07T00:00:00Z"));
        }
    }

    private List<OutputFile> lines(int day, long bytes) {
        String file = folder.resolve(day + ".parquet").toString();
        RunningCluster.rows(
                "COPY (SELECT range AS id, TIMESTAMP '2027-01-0%d' + to_seconds(range) AS seen FROM range(100)) TO %s"
                        .formatted(day, Sql.literal(file)));
        return List.of(new OutputFile("lines", file, 100, bytes));
    }
}
