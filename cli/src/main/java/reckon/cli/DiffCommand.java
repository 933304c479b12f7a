package reckon.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import reckon.client.Client;
import reckon.plan.Lists;
import reckon.plan.Plural;
import reckon.plan.Priority;
import reckon.plan.ReckonException;
import tools.jackson.databind.JsonNode;

@Command(
        name = "diff",
        description =
                "Shows the rows in which two runs or trials differ, leaving out drawn numbers. Exits with 1 if they differ.")
final class DiffCommand implements Callable<Integer> {
    @Parameters(
            arity = "1..2",
            paramLabel = "KEY",
            description = "The earlier run and the later one. One alone is compared with the run that it replaces.")
    List<String> keys = new ArrayList<>();

    @Option(names = "--ignore", paramLabel = "[TABLE.]COLUMN", description = "Leave this column out too.")
    List<String> ignore = new ArrayList<>();

    @Option(names = "--priority", paramLabel = "P", description = "As for run.")
    String priority = Priority.NORMAL.text();

    @Mixin
    ClusterOptions cluster;

    @Mixin
    Printer printer;

    @Override
    public Integer call() throws IOException {
        Map<String, Object> wish = new TreeMap<>(Map.of("ignore", ignore, "priority", priority));
        if (keys.size() > 1) {
            wish.put("before", keys.getFirst());
        }
        JsonNode found = cluster.with(
                        ClusterOptions.PATIENCE,
                        client -> client.tryPost(Client.runPath(keys.getLast()) + "/differences", wish))
                .orElseThrow(() -> new ReckonException(
                        ReckonException.Kind.USAGE, "There is no run with key '" + keys.getLast() + "'."));
        if (found.has("notice")) {
            Printer.printError("warning: " + found.path("notice").asString());
        }
        printer.print(found, () -> Shown.eachOnALine(linesOf(found)));
        return found.path("equal").asBoolean() ? Main.DONE : Main.FAILED;
    }

    private static List<String> linesOf(JsonNode found) {
        boolean isEqual = found.path("equal").asBoolean();
        List<String> lines = new ArrayList<>();
        lines.add("%s %s %s."
                .formatted(
                        found.path("after").asString(),
                        isEqual ? "has the same rows as" : "differs from",
                        found.path("before").asString()));
        found.path("changed_series")
                .forEach(series -> lines.add(String.format(
                        Locale.ROOT,
                        "The series %s gave %s, and gives %,d.",
                        series.path("series").asString(),
                        Plural.of(series.path("before").asLong(), "number"),
                        series.path("after").asLong())));
        for (JsonNode table : found.path("tables")) {
            lines.add(table.path("table").asString() + ": " + countsOf(table));
            table.path("changed_columns")
                    .forEach(column -> lines.add("  The column %s was %s, and is %s."
                            .formatted(
                                    column.path("column").asString(),
                                    column.path("before").asString("absent"),
                                    column.path("after").asString("absent"))));
            lines.addAll(rowsOf(table));
        }
        if (!isEqual) {
            lines.add("All rows that differ are kept for a day in "
                    + found.path("output").asString());
        }
        return lines;
    }

    private static String countsOf(JsonNode table) {
        long removed = table.path("removed").asLong();
        long added = table.path("added").asLong();
        if (!table.has("rows_before") || !table.has("rows_after")) {
            return (table.has("rows_after") ? "new" : "gone") + ", with " + Plural.of(removed + added, "row");
        }
        List<String> leftOut = textsOf(table.path("left_out"));
        return String.format(
                        Locale.ROOT,
                        "%s alike, %,d removed, %,d added",
                        Plural.of(table.path("rows_after").asLong() - added, "row"),
                        removed,
                        added)
                + (leftOut.isEmpty() ? "" : ", without " + String.join(", ", leftOut))
                + (table.path("columns").isEmpty() ? ". No column is left, so its rows were only counted." : "");
    }

    private static List<String> rowsOf(JsonNode table) {
        List<List<String>> rows = new ArrayList<>();
        for (JsonNode row : table.path("rows")) {
            rows.add(Lists.join(
                    List.of(String.format(
                            Locale.ROOT, "%+d", row.path("difference").asLong())),
                    textsOf(row.path("values"))));
        }
        if (!rows.isEmpty()) {
            rows.addFirst(Lists.join(List.of(""), textsOf(table.path("columns"))));
        }
        return Lists.map(
                rows,
                row -> IntStream.range(0, row.size())
                        .mapToObj(at -> row.get(at)
                                + " "
                                        .repeat(rows.stream()
                                                        .mapToInt(each ->
                                                                each.get(at).length())
                                                        .max()
                                                        .orElseThrow()
                                                - row.get(at).length()))
                        .collect(Collectors.joining("  ", "  ", ""))
                        .stripTrailing());
    }

    private static List<String> textsOf(JsonNode list) {
        return list.valueStream()
                .map(value -> value.isNull() ? "NULL" : Shown.line(quotedIfUnclear(value.asString())))
                .toList();
    }

    private static String quotedIfUnclear(String text) {
        return text.isEmpty() || text.equals("NULL") || !text.strip().equals(text) ? "'" + text + "'" : text;
    }
}
