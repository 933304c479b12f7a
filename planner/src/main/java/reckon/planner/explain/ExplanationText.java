package reckon.planner.explain;

import static reckon.planner.explain.Tables.bytes;
import static reckon.planner.explain.Tables.count;
import static reckon.planner.explain.Tables.seconds;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.plan.Lists;
import reckon.plan.cost.Conditions;

/** Lays an explanation out as tables of plain text. */
final class ExplanationText {
    private final Explanation chosen;
    private final List<Explanation> plans;
    private final Tables tables = new Tables();

    ExplanationText(Explanation chosen) {
        this.chosen = chosen;
        this.plans = Stream.concat(Stream.ofNullable(chosen.naive()), Stream.of(chosen))
                .toList();
    }

    String write() {
        totals();
        indexes();
        prepared();
        rewrites("Rewrites", true);
        rewrites("Left as written", false);
        operators();
        rounds();
        stages();
        edges();
        costs();
        return tables.text();
    }

    private void totals() {
        List<List<String>> rows = sideBySide();
        rows.add(row("consensus rounds", plan -> Integer.toString(plan.rounds())));
        rows.add(row("waits", plan -> Integer.toString(plan.waits())));
        rows.add(row("stages", plan -> Integer.toString(plan.stages().size())));
        rows.add(row("tasks", plan -> Integer.toString(plan.tasks())));
        rows.add(row("fetched", plan -> plan.fetchedBytes() == null ? "" : bytes(plan.fetchedBytes())));
        rows.add(row("shuffled", plan -> bytes(plan.shuffledBytes())));
        if (plans.stream().anyMatch(plan -> plan.peakScratchBytes() > 0)) {
            rows.add(row("scratch at the peak", plan -> bytes(plan.peakScratchBytes())));
        }
        rows.add(row("time", plan -> seconds(plan.seconds())));
        tables.section("Plan (rows, bytes and times are estimates)", rows);
    }

    private void indexes() {
        tables.section(
                "Unique indexes",
                Lists.map(
                        chosen.indexes(),
                        index -> List.of(
                                index.name(),
                                index.columns(),
                                index.constantKeys() == null
                                        ? "workers write its keys, and join them with those of the standing runs"
                                        : "claims "
                                                + index.constantKeys().stream()
                                                        .map(key -> "(" + String.join(", ", key) + ")")
                                                        .collect(Collectors.joining(", ")))));
    }

    private void prepared() {
        tables.section(
                "Work ahead (what `reckon prepare` stores of each file)",
                Lists.map(chosen.prepared(), line -> List.of(line.source(), line.text())));
    }

    private void rewrites(String title, boolean applied) {
        tables.section(
                title,
                chosen.rewrites().stream()
                        .filter(note -> note.applied() == applied)
                        .map(note -> List.of(note.step(), note.rule(), note.text()))
                        .toList());
    }

    private void operators() {
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.of("step", "operator", "class", "rows", "up to", "tasks", "how"));
        String step = "";
        for (Explanation.OperatorLine line : chosen.operators()) {
            rows.add(List.of(
                    line.step().equals(step) ? "" : line.step(),
                    line.operator(),
                    line.operatorClass(),
                    count(line.rows()),
                    line.mostRows() > line.rows() ? count(line.mostRows()) : "",
                    Integer.toString(line.tasks()),
                    line.how()));
            step = line.step();
        }
        tables.section(
                "Operators (free streams, sealed waits for its own producers, agreed needs one value for all)", rows);
    }

    private void rounds() {
        List<List<String>> rows = sideBySide();
        int most = plans.stream().mapToInt(Explanation::rounds).max().orElseThrow();
        IntStream.range(0, most)
                .forEach(round -> rows.add(row(Integer.toString(round + 1), plan -> items(plan, round))));
        tables.section("Rounds", rows);
    }

    private static String items(Explanation plan, int round) {
        if (round < plan.agreements().size()) {
            return String.join(
                    ", ", plan.agreements().get(round).stream().distinct().toList());
        }
        return round == plan.agreements().size() ? "publish" : "";
    }

    private void stages() {
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.of("stage", "tasks", "each", "folds on arrival", "does"));
        chosen.stages()
                .forEach(stage -> rows.add(List.of(
                        Integer.toString(stage.id()),
                        Integer.toString(stage.tasks()),
                        seconds(stage.taskSeconds()),
                        String.join(", ", Lists.distinct(stage.folds())),
                        stage.name())));
        tables.section("Stages", rows);
    }

    private void edges() {
        List<List<String>> rows = new ArrayList<>();
        for (Explanation.EdgeLine edge : chosen.edges()) {
            rows.add(List.of(
                    edge.from() + " -> "
                            + edge.to().stream().map(Object::toString).collect(Collectors.joining(", ")),
                    edge.routing() + (edge.keys().isEmpty() ? "" : " by " + String.join(", ", edge.keys())),
                    count(edge.rows()),
                    bytes(edge.bytes()),
                    seconds(edge.prices().stream()),
                    seconds(edge.prices().keep()),
                    seconds(edge.prices().durable()),
                    edge.mode() + ": " + edge.reason()));
        }
        if (!rows.isEmpty()) {
            rows.addFirst(List.of("stages", "routing", "rows", "bytes", "stream", "keep", "durable", "mode"));
        }
        tables.section("Edges (with the time that each mode is expected to add)", rows);
    }

    private void costs() {
        tables.section(
                "Costs (what the prices of edges rest on)",
                Lists.map(
                        chosen.costs(),
                        cost -> List.of(cost.name(), amount(cost), cost.origin() + ": " + cost.evidence())));
    }

    private static String amount(CostLine cost) {
        return cost.unit().equals(CostLine.BYTES)
                ? bytes(Math.round(cost.value())) + "/s a slot"
                : Conditions.rounded(cost.value()) + " " + cost.unit();
    }

    /** The start of a table with a column for each plan. */
    private List<List<String>> sideBySide() {
        return new ArrayList<>(plans.size() > 1 ? List.of(List.of("", "naive", "chosen")) : List.of());
    }

    private List<String> row(String label, Function<Explanation, String> cell) {
        return Stream.concat(Stream.of(label), plans.stream().map(cell)).toList();
    }
}
