package reckon.coordinator;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.IOUtils;
import reckon.api.ApiJson;
import reckon.api.PipelineRequest;
import reckon.input.Catalog;
import reckon.input.LocalSite;
import reckon.planner.PlanOptions;
import reckon.sql.Databases;
import reckon.sql.Sql;

/** A small made-up pipeline, so that the first real one does not pay for loading and compiling the planner. */
public final class Rehearsal {
    private static final int FILES = 12;
    private static final int PLANS = 4;
    private static final PlanOptions.Cluster CLUSTER = new PlanOptions.Cluster(4, 4, 8, 1 << 30);
    private static final String ROWS = """
            SELECT hash(range, $file) % 50000 AS id, 'k' || range % 7 AS kind, (range % 90)::INT AS team, hex(hash(range)) AS label,
                   (range % 1000 * 0.01)::DECIMAL(9, 2) AS amount, TIMESTAMP '2020-01-01' + to_seconds(range) AS seen
            FROM range($rows)""";

    private Rehearsal() {}

    /** Writes the input to a folder. */
    public static PipelineRequest prepare(Path folder, int rowsPerFile) throws IOException {
        Files.createDirectories(folder);
        try (Connection database = Databases.open(Databases.Settings.reading(List.of(folder)));
                Statement statement = database.createStatement()) {
            for (int file = 0; file < FILES; file++) {
                statement.execute(
                        "COPY (" + ROWS.replace("$file", "" + file).replace("$rows", "" + rowsPerFile) + ") TO "
                                + Sql.literal(folder.resolve("rows-" + file + ".parquet")
                                        .toString()));
            }
        } catch (SQLException e) {
            throw new IOException(e.getMessage(), e);
        }
        String sql = IOUtils.resourceToString("/reckon/coordinator/rehearsal.sql", StandardCharsets.UTF_8);
        return ApiJson.MAPPER.convertValue(
                Map.of("sql", sql, "input", folder.toString(), "variables", Map.of("since", "2020-01-01")),
                PipelineRequest.class);
    }

    /** Takes a request as far as admission would, but records nothing. */
    static void plan(Path folder) throws IOException {
        PipelineRequest request = prepare(folder, 3000);
        try (LocalSite site = new LocalSite()) {
            for (int i = 0; i < PLANS; i++) {
                Catalog catalog = Catalog.shared(site, request.input(), request.input());
                AdmittedPlan.decode(AdmittedPlan.of(
                                request, Planning.with(request, Instant.now(), catalog, CLUSTER, Planning::plan))
                        .encode());
            }
        }
    }
}
