package reckon.acceptance.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.sql.database.Databases;
import reckon.sql.dialect.FiniteVariances;
import reckon.sql.dialect.ReleasedArguments;
import reckon.sql.text.Fragment;
import reckon.testing.Tool;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Holds the embedded DuckDB's numeric, date and text functions against DuckDB 1.5.1 itself, on ties, bounds and bad
 * arguments, so that no upgrade changes a bill unseen.
 */
class EveryFunctionTest {
    private static final Path ORACLE = Path.of("src/test/resources/oracle");

    @Test
    void onlyTheListedResultsDiffer(@TempDir Path folder) throws IOException, InterruptedException, SQLException {
        Path released = releasedResults(folder);
        List<Pattern> listed = Files.readAllLines(ORACLE.resolve("differences.txt")).stream()
                .filter(line -> !line.isEmpty() && !line.startsWith("#"))
                .map(Pattern::compile)
                .toList();
        Set<Pattern> met = new HashSet<>();
        Map<String, String> unlisted = new TreeMap<>();
        int formulas = 0;
        try (BufferedReader lines = Files.newBufferedReader(released);
                Connection database = Databases.open(Databases.Settings.reading(List.of()))) {
            for (JsonNode statement : JsonMapper.shared().readTree(lines.readLine())) {
                Databases.execute(database, statement.asString());
            }
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                JsonNode expected = JsonMapper.shared().readTree(line);
                String formula = expected.get("formula").asString();
                formulas++;
                for (String difference : differences(database, expected)) {
                    listed.stream()
                            .filter(pattern ->
                                    pattern.matcher(formula + " " + difference).lookingAt())
                            .findFirst()
                            .ifPresentOrElse(met::add, () -> unlisted.putIfAbsent(formula, difference));
                }
            }
        }
        assertThat(unlisted).as("the first unlisted difference of each formula").isEmpty();
        assertThat(met).as("the listed differences that still occur").containsAll(listed);
        assertThat(formulas).as("formulas that 1.5.1 has answered").isGreaterThan(2500);
    }

    private static Path releasedResults(Path folder) throws IOException, InterruptedException {
        Path results = folder.resolve("released.jsonl");
        Process python = new ProcessBuilder(
                        Tool.RELEASED_DUCKDB.require().toString(),
                        ORACLE.resolve("functions.py").toString(),
                        results.toString())
                .redirectErrorStream(true)
                .start();
        String printed = new String(python.getInputStream().readAllBytes(), UTF_8);
        assertThat(python.waitFor()).as(printed).isZero();
        return results;
    }

    private static String mended(String query) {
        return new ReleasedArguments().rewritten(Fragment.of(new FiniteVariances().rewritten(Fragment.of(query))));
    }

    private static List<String> differences(Connection database, JsonNode expected) {
        List<String> differences = new ArrayList<>();
        try (Statement statement = database.createStatement();
                ResultSet rows =
                        statement.executeQuery(mended(expected.get("query").asString()))) {
            for (JsonNode row : expected.get("rows")) {
                assertThat(rows.next()).isTrue();
                if (!row.get(1).asString().equals(rows.getString(2))) {
                    differences.add(
                            "[" + row.get(0).asString() + "] " + row.get(1).asString() + " -> " + rows.getString(2));
                }
                if (!row.get(2).asString().equals(rows.getString(3))) {
                    differences.add("[type] " + row.get(2).asString() + " -> " + rows.getString(3));
                }
            }
        } catch (SQLException e) {
            differences.add("fails: " + e.getMessage());
        }
        return differences;
    }
}
