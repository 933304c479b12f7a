package reckon.plan;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import reckon.plan.TaskReport.OutputFile;

/**
 * What the ledger keeps of a published table, so that a reader whose filter rules it out need not open its run. It is a
 * stored format.
 *
 * @param schema as in {@link FileOutline}
 */
public record TableOutline(String table, long rows, String schema, List<Span> spans) {
    /** Empty unless all of the table's files have outlines, and the same columns. */
    public static Optional<TableOutline> of(List<OutputFile> files) {
        List<String> schemas = outlines(files).map(FileOutline::schema).toList();
        return schemas.size() == files.size() && Lists.distinct(schemas).size() == 1
                ? Optional.of(new TableOutline(
                        files.getFirst().table(),
                        files.stream().mapToLong(OutputFile::rows).sum(),
                        schemas.getFirst(),
                        Span.ofAll(outlines(Lists.filter(files, file -> file.rows() > 0))
                                .map(FileOutline::spans)
                                .toList())))
                : Optional.empty();
    }

    /** Equal for tables that add the same to the columns of a source. */
    public List<Object> kind() {
        return List.of(table, schema, rows > 0);
    }

    private static Stream<FileOutline> outlines(List<OutputFile> files) {
        return files.stream().flatMap(file -> Stream.ofNullable(file.outline()));
    }
}
