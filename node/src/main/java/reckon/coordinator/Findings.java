package reckon.coordinator;

import java.util.List;
import java.util.stream.Stream;
import reckon.input.TableCopies;
import reckon.plan.TaskReport;
import reckon.plan.night.Night;
import reckon.planner.rewrite.BilledAgain;
import reckon.planner.rewrite.PickedDay;

/** The outputs by which a run tells the leader about its night. They are never published. */
final class Findings {
    private Findings() {}

    static boolean isTable(String name) {
        return name.equals(PickedDay.TABLE)
                || name.equals(BilledAgain.TABLE)
                || Stream.of(Night.Repeat.values()).map(BilledAgain::tableOf).anyMatch(name::equals);
    }

    /** It blocks. */
    static Night addTo(Night night, List<TaskReport> reports) {
        Night checked = night.found(
                !filesOf(BilledAgain.TABLE, reports).isEmpty(),
                Stream.of(Night.Repeat.values())
                        .filter(kind ->
                                !filesOf(BilledAgain.tableOf(kind), reports).isEmpty())
                        .toList());
        List<TaskReport.OutputFile> picked = filesOf(PickedDay.TABLE, reports);
        if (picked.isEmpty() || night.sources().isEmpty()) {
            return checked;
        }
        try (TableCopies copies = new TableCopies()) {
            return checked.picking(
                    copies.rows("FROM " + copies.readerOf(picked)).getFirst().getFirst());
        }
    }

    private static List<TaskReport.OutputFile> filesOf(String table, List<TaskReport> reports) {
        return reports.stream()
                .flatMap(report -> report.files().stream())
                .filter(file -> file.table().equals(table) && file.rows() > 0)
                .toList();
    }
}
