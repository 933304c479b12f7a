package reckon.transfer.lake;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.StrictMetricsEvaluator;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;
import reckon.transfer.deliver.Delivery;
import reckon.transfer.deliver.Holder;

/**
 * The files of a lake's table whose bounds or partitions show that they have only one run's rows, and from which no row can have
 * been deleted. Others may have that key too, such as those from before the table had the column. That does not matter once these
 * have as many rows as the run brought.
 */
record RunFiles(List<DataFile> files, Holder.Found found) {
    static RunFiles of(Table table, @Nullable Snapshot current, String key) {
        Types.NestedField column = table.schema().caseInsensitiveFindField(Delivery.RUN_KEY);
        if (column == null || !(column.type() instanceof Types.StringType)) {
            return new RunFiles(List.of(), Holder.Found.WITHOUT_A_COLUMN);
        }
        if (current == null) {
            return new RunFiles(List.of(), Holder.Found.NONE);
        }
        Expression hasKey = Expressions.equal(column.name(), key);
        StrictMetricsEvaluator allHaveIt = new StrictMetricsEvaluator(table.schema(), hasKey);
        List<DataFile> files = new ArrayList<>();
        String doubt = null;
        try (CloseableIterable<FileScanTask> tasks = table.newScan()
                .filter(hasKey)
                .includeColumnStats(List.of(column.name()))
                .planFiles()) {
            for (FileScanTask task : tasks) {
                if (task.residual().op() != Expression.Operation.TRUE && !allHaveIt.eval(task.file())) {
                    doubt = doubt == null ? "Others may share a file with other runs, as after a compaction." : doubt;
                } else if (!task.deletes().isEmpty()) {
                    doubt = "The lake has delete files that may apply to the others.";
                } else {
                    files.add(task.file());
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new RunFiles(
                files,
                new Holder.Found(files.stream().mapToLong(DataFile::recordCount).sum(), doubt));
    }
}
