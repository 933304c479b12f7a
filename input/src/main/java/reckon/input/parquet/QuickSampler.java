package reckon.input.parquet;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.columns.Batch;
import reckon.columns.Batches;
import reckon.columns.Pages;
import reckon.columns.RowSizes;
import reckon.input.format.FileRows;
import reckon.input.format.Sample;
import reckon.input.format.SampleRequest;
import reckon.input.format.Sampler;
import reckon.input.format.StoredColumn;
import reckon.input.store.OpenFile;
import reckon.parquet.ByteRange;
import reckon.parquet.Footer;
import reckon.parquet.MalformedParquetException;
import reckon.parquet.ParquetColumn;
import reckon.parquet.Trailer;
import reckon.parquet.Workspace;
import reckon.plan.ReckonException;

/**
 * Takes the rows that a {@link Sampler} would, with our own Parquet reader and in a fraction of the time. Its memory is
 * bounded only as that of a scan is, so it is for workers and not for the leader.
 */
public final class QuickSampler {
    private static final Logger LOG = LoggerFactory.getLogger(QuickSampler.class);

    private static final int MOST_BYTES =
            (int) Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 8);

    /** The unpacked bytes of the row groups that the process is sampling. */
    private static final Semaphore BYTES = new Semaphore(MOST_BYTES, true);

    /** A dictionary and a page, as most writers limit them. A longer one takes a request of its own. */
    private static final int FIRST_PAGES_BYTES = 2 << 20;

    private QuickSampler() {}

    /** Empty if the request is one for a {@link Sampler}, which also has the say on rows that cannot be read. */
    public static Optional<Sample> take(SampleRequest request, OpenFile file) {
        try {
            return isAllStored(request) ? read(request, file) : Optional.empty();
        } catch (MalformedParquetException | ReckonException | OutOfMemoryError e) {
            if (e instanceof ReckonException failure && failure.kind().isTransient()) {
                throw failure;
            }
            LOG.debug("No quick sample of {}", request.pin().file().path(), e);
            return Optional.empty();
        }
    }

    private static ByteRange startOf(ByteRange chunk) {
        return new ByteRange(chunk.start(), Math.min(chunk.end(), chunk.start() + FIRST_PAGES_BYTES));
    }

    private static boolean isAllStored(SampleRequest request) {
        return request.fields().stream()
                .allMatch(field -> request.pin().constantOf(field.name(), field.type()) == null);
    }

    private static Optional<Sample> read(SampleRequest request, OpenFile file) {
        Trailer trailer = new Trailer(file);
        if (trailer.footerBytes() > Sampler.FOOTER_BYTES_A_TURN) {
            return Optional.empty();
        }
        ParquetPieces pieces = new ParquetPieces(request.pin(), file, trailer.footer());
        int count = Sampler.mostRows(request);
        List<Footer.RowGroup> groups = pieces.groupsWith(request.piece(), count);
        List<ParquetColumn> columns = request.fields().stream()
                .map(field -> new StoredColumn(
                        request.pin().positionOf(field.name(), field.type()), field.name(), field.type()))
                .flatMap(column -> pieces.ownColumn(column, groups).stream())
                .toList();
        long bytes = groups.stream()
                .flatMapToLong(group -> columns.stream().mapToLong(group::uncompressedBytes))
                .sum();
        if (columns.size() < request.fields().size() || bytes < 0 || bytes > MOST_BYTES) {
            return Optional.empty();
        }
        BYTES.acquireUninterruptibly((int) bytes);
        Workspace workspace = Workspace.acquire();
        try {
            return firstRows(
                            new ParquetRows(file, groups, columns, _ -> true, workspace, QuickSampler::startOf),
                            request)
                    .map(rows -> new Sample(Sample.Form.PAGE, Pages.encode(rows), Sampler.boundsOf(request, pieces)));
        } finally {
            workspace.release();
            BYTES.release((int) bytes);
        }
    }

    /** Empty if there are none, or if they come near the bytes at which a sample is cut. */
    private static Optional<Batch> firstRows(FileRows rows, SampleRequest request) {
        int[] all = IntStream.range(0, Sampler.mostRows(request)).toArray();
        int fields = request.fields().size();
        List<Batch> taken = new ArrayList<>();
        long bytes = 0;
        for (int left = all.length, more; left > 0 && (more = rows.advance(left)) > 0; left -= more) {
            int count = more;
            taken.add(new Batch(
                    count,
                    IntStream.range(0, fields)
                            .mapToObj(column -> rows.read(column, all, count))
                            .toList()));
            bytes += RowSizes.total(taken.getLast()) + (long) Long.BYTES * fields * count;
            if (bytes > request.bytes()) {
                return Optional.empty();
            }
        }
        return taken.isEmpty() ? Optional.empty() : Optional.of(Batches.concatenate(taken));
    }
}
