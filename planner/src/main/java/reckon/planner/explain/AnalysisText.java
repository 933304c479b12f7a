package reckon.planner.explain;

import static reckon.planner.explain.Tables.bytes;
import static reckon.planner.explain.Tables.count;
import static reckon.planner.explain.Tables.seconds;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import reckon.plan.Lists;

/** Lays an analysis out as tables of plain text. */
final class AnalysisText {
    private AnalysisText() {}

    static String of(Analysis analysis) {
        var tables = new Tables();
        tables.section("Decisions during the run", decisions(analysis));
        tables.section(
                "Operators (rows are counted where they leave their stage)",
                List.of("step", "operator", "estimate", "up to", "rows", "tasks", "how"),
                Lists.map(analysis.operators(), AnalysisText::row));
        tables.section(
                "Stages",
                List.of("stage", "tasks", "from", "to", "estimate", "work", "spilled", "reused", "stored", "does"),
                Lists.map(analysis.stages(), AnalysisText::row));
        tables.section(
                "Edges",
                List.of("stages", "routing", "estimate", "rows", "sent", "partitions", "largest", "mode"),
                Lists.map(analysis.edges(), AnalysisText::row));
        tables.section(
                "Scratch (blocks, and rows that tasks spilled, on all workers' disks)",
                List.of(
                        List.of("written", bytes(analysis.scratch().writtenBytes())),
                        List.of("at the peak", bytes(analysis.scratch().peakBytes()))));
        return tables.text();
    }

    private static List<List<String>> decisions(Analysis analysis) {
        List<List<String>> rows = new ArrayList<>();
        for (Analysis.Decision decision : analysis.decisions()) {
            rows.add(List.of(decision.revised() ? "revised" : "kept", decision.cause()));
            rows.add(List.of("", decision.outcome()));
        }
        return rows.isEmpty() ? List.of(List.of("None: it ran as it was first planned.")) : rows;
    }

    private static List<String> row(Analysis.OperatorLine line) {
        return List.of(
                line.step(),
                line.operator(),
                count(line.estimatedRows()),
                count(line.mostRows()),
                line.rows() == null ? "" : count(line.rows()),
                Integer.toString(line.tasks()),
                line.how());
    }

    private static List<String> row(Analysis.StageLine stage) {
        return List.of(
                Integer.toString(stage.id()),
                (stage.finished() < stage.tasks() ? stage.finished() + " of " : "") + stage.tasks(),
                moment(stage.times().startMillis()),
                moment(stage.times().endMillis()),
                seconds(stage.estimatedTaskSeconds()),
                seconds(stage.times().taskSeconds()),
                bytes(stage.spilledBytes()),
                stage.stored().reusedTasks() == 0
                        ? ""
                        : Integer.toString(stage.stored().reusedTasks()),
                stage.stored().tasks() == 0
                        ? ""
                        : stage.stored().tasks() + " in " + bytes(stage.stored().bytes()),
                stage.name());
    }

    private static List<String> row(Analysis.EdgeLine edge) {
        return List.of(
                edge.from() + " -> " + edge.to().stream().map(Object::toString).collect(Collectors.joining(", ")),
                edge.routing() + (edge.keys().isEmpty() ? "" : " by " + String.join(", ", edge.keys())),
                count(edge.estimatedRows()),
                count(edge.rows()),
                bytes(edge.bytes()),
                Integer.toString(edge.partitions()),
                edge.heaviestRows() * edge.partitions() > edge.rows() ? count(edge.heaviestRows()) : "",
                edge.mode());
    }

    private static String moment(long millis) {
        return millis < 0 ? "" : seconds(millis / 1000.0);
    }
}
