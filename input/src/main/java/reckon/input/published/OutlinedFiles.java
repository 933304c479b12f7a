package reckon.input.published;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.input.Database;
import reckon.input.format.Layout;
import reckon.input.format.ReadOptions;
import reckon.input.format.Survey;
import reckon.input.format.SurveyedFile;
import reckon.input.parquet.ParquetSurvey;
import reckon.input.pin.PublishedFile;
import reckon.input.store.Store;
import reckon.parquet.Footer;
import reckon.parquet.Trailer;
import reckon.plan.FileOutline;
import reckon.plan.Lists;
import reckon.plan.Span;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.Type;
import reckon.plan.Type.Kind;

/** Describes published files by the {@link FileOutline}s in their manifests, and opens none. */
public final class OutlinedFiles {
    private static final Set<Kind> INTEGERS = Set.of(Kind.TINYINT, Kind.SMALLINT, Kind.INTEGER, Kind.BIGINT);
    private static final int MAGIC_BYTES = 4;

    private OutlinedFiles() {}

    /**
     * @param files each with an outline
     * @param database may read the scratch folder
     */
    public static Survey survey(Store warehouse, List<PublishedFile> files, ReadOptions options, Database database) {
        List<SurveyedFile> surveyed = new ArrayList<>();
        List<Layout> layouts = new ArrayList<>();
        for (List<PublishedFile> alike :
                Lists.grouped(files, file -> outlineOf(file).schema())) {
            Footer empty = footerOf(outlineOf(alike.getFirst()).schema());
            long[] columnBytes = new long[empty.columns().size()];
            for (PublishedFile file : alike) {
                OutputFile written = file.written();
                FileOutline outline = outlineOf(file);
                Arrays.setAll(
                        columnBytes,
                        column -> columnBytes[column] + outline.columnBytes().get(column));
                surveyed.add(new SurveyedFile(
                        file.path(),
                        written.bytes(),
                        0,
                        warehouse.anyVersionOf(written),
                        written.rows(),
                        outline.pieces(),
                        layouts.size()));
            }
            int withRows =
                    Lists.filter(alike, file -> file.written().rows() > 0).size();
            layouts.add(new ParquetSurvey(warehouse, options, database).layoutOf(empty, withRows, columnBytes));
        }
        return new Survey(surveyed, layouts);
    }

    private static FileOutline outlineOf(PublishedFile file) {
        return Objects.requireNonNull(file.written().outline());
    }

    /** That of a file with these columns and no rows. */
    public static Footer footerOf(String schema) {
        byte[] file = Trailer.emptyFile(ByteBuffer.wrap(Base64.getDecoder().decode(schema)));
        return Footer.parse(Arrays.copyOfRange(file, MAGIC_BYTES, file.length), 0);
    }

    /** Whether the ends of a column that is stored in one type are also its ends when it is read as the other. */
    public static boolean countsAlike(Type stored, Type read) {
        return stored.equals(read) || (INTEGERS.contains(stored.kind()) && INTEGERS.contains(read.kind()));
    }

    /** Two rows, as a scan has them of a row group. */
    public static Vector endsOf(Span span) {
        return span.text()
                ? Vectors.strings(List.of(span.least(), span.greatest()))
                : new Vector.Longs(new long[] {Long.parseLong(span.least()), Long.parseLong(span.greatest())}, null);
    }
}
