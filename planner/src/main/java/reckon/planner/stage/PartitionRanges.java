package reckon.planner.stage;

import java.util.List;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.Type;

/**
 * Brings the rows of a partitioned table to its writers, each of which makes a file for every value that it meets. A writer gets
 * a range of the values, and then of the tasks that the rows come from. So a large value has many writers, and yet the table
 * has hardly more files than values and writers together.
 */
record PartitionRanges(Context context) {
    Rows of(Rows input, List<Column> keys) {
        Exchanges exchanges = context.exchanges();
        int writers = Math.min(input.tasks(), Math.max(exchanges.partitions(input), exchanges.leastWriters(input)));
        if (writers == 1) {
            return exchanges.gather(input);
        }
        Graph graph = context.graph();
        Column task = graph.column("task", Type.INTEGER);
        Rows marked =
                graph.map(input, rows -> Rel.Project.extend(rows, List.of(new Assignment(task, new Expr.TaskIndex()))));
        List<SortKey> order = SortKey.allAscending(Lists.join(keys, List.of(task)));
        Column writer = graph.column("writer", Type.INTEGER);
        Rows routed = Cuts.assign(context, marked, order, Cuts.of(context, marked, order, writers), writer);
        return exchanges.direct(routed, writer, writers);
    }
}
