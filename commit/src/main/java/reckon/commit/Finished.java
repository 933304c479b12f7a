package reckon.commit;

import java.util.List;
import java.util.Optional;
import reckon.ledger.Execution;
import reckon.ledger.Run;
import reckon.plan.TaskReport;
import reckon.plan.night.Night;

/**
 * An execution whose tasks have all reported. Its errands may be repeated, and one that fails as {@code THROTTLED} is
 * waited for without limit.
 *
 * @param revisions how many of the earlier executions gave way to a better plan
 * @param summary the run's figures, as JSON
 * @param files stages a file for each table that has none, and gives all of the run's
 * @param input writes the record of what the run has read, and gives its night with that record's name
 */
public record Finished(
        Run run,
        Execution execution,
        int revisions,
        List<TaskReport.Drawn> drawn,
        String summary,
        Request.Errand<List<TaskReport.OutputFile>> files,
        Request.Errand<Optional<Night>> input) {}
