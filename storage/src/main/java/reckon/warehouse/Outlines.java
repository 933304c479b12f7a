package reckon.warehouse;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import reckon.columns.Vector;
import reckon.parquet.ByteRange;
import reckon.parquet.Footer;
import reckon.parquet.MalformedParquetException;
import reckon.parquet.ParquetColumn;
import reckon.parquet.RandomAccess;
import reckon.plan.FileOutline;
import reckon.plan.Lists;
import reckon.plan.Span;

/** Takes the {@link FileOutline} of a file that has just been written. */
final class Outlines {
    /** The ledger keeps them for good. */
    private static final int LONGEST_END_BYTES = 64;

    private record Local(RandomAccessFile file, long size) implements RandomAccess {
        @Override
        public void read(long offset, ByteBuffer target) {
            try {
                byte[] bytes = new byte[target.remaining()];
                file.seek(offset);
                file.readFully(bytes);
                target.put(bytes);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private Outlines() {}

    /** Empty for a footer that only DuckDB can read. */
    static Optional<FileOutline> of(Path file) throws IOException {
        try (RandomAccessFile open = new RandomAccessFile(file.toFile(), "r")) {
            byte[] bytes = Footer.bytesOf(new Local(open, open.length()));
            Footer footer = Footer.parse(bytes, Integer.MAX_VALUE);
            List<Footer.RowGroup> groups = Lists.filter(footer.groups(), group -> group.rows() > 0);
            return Optional.of(new FileOutline(
                    UTF_8.decode(Base64.getEncoder().encode(footer.schema().duplicate()))
                            .toString(),
                    (int) Tail.checksumOf(bytes),
                    Math.max(1, footer.groupCount()),
                    Lists.map(footer.columns(), column -> bytesOf(column, groups)),
                    Span.ofAll(Lists.map(groups, group -> spansOf(group, footer.columns())))));
        } catch (MalformedParquetException e) {
            return Optional.empty();
        }
    }

    private static long bytesOf(ParquetColumn column, List<Footer.RowGroup> groups) {
        return groups.stream()
                .flatMap(group -> group.ranges(column).stream())
                .mapToLong(ByteRange::length)
                .sum();
    }

    private static List<Span> spansOf(Footer.RowGroup group, List<ParquetColumn> columns) {
        return columns.stream()
                .flatMap(column -> group.bounds(column).flatMap(ends -> spanOf(column.name(), ends)).stream())
                .toList();
    }

    private static Optional<Span> spanOf(String column, Vector ends) {
        return switch (ends) {
            case Vector.Longs numbers ->
                Optional.of(new Span(
                        column, false, Long.toString(numbers.values()[0]), Long.toString(numbers.values()[1])));
            case Vector.Bytes texts ->
                textOf(texts, 0)
                        .flatMap(least -> textOf(texts, 1).map(greatest -> new Span(column, true, least, greatest)));
            default -> Optional.empty();
        };
    }

    /** A writer may have cut it inside a character. */
    private static Optional<String> textOf(Vector.Bytes texts, int row) {
        byte[] bytes = Arrays.copyOfRange(texts.data(), texts.offsets()[row], texts.offsets()[row + 1]);
        return Optional.of(UTF_8.decode(ByteBuffer.wrap(bytes)).toString())
                .filter(text -> bytes.length <= LONGEST_END_BYTES && Arrays.equals(text.getBytes(UTF_8), bytes));
    }
}
