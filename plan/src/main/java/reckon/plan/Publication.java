package reckon.plan;

import java.util.List;

/** A committed run, as the ledger hands it to the warehouse. */
public record Publication(Receipt receipt, List<TaskReport.OutputFile> files) {}
