package reckon.plan.published;

import java.util.List;
import reckon.plan.TaskReport;

/** A committed run, as the ledger hands it to the warehouse. */
public record Publication(Receipt receipt, List<TaskReport.OutputFile> files) {}
