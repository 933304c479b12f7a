package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import reckon.columns.Scratch;
import reckon.columns.Vector;
import reckon.parquet.ByteRange;
import reckon.parquet.ColumnReader;
import reckon.parquet.Footer;
import reckon.parquet.ParquetColumn;
import reckon.parquet.RandomAccess;
import reckon.parquet.Workspace;

/** Damages each byte of the pages of a small Parquet file in turn. */
public final class FlippedBits {
    private FlippedBits() {}

    /** Each scan must fail by the column's name, or read what it read before. */
    public static void assertNoneChangesAScan(byte[] bytes, int mostBits) {
        RandomAccess file = new RandomAccess() {
            @Override
            public long size() {
                return bytes.length;
            }

            @Override
            public void read(long offset, ByteBuffer target) {
                target.put(bytes, (int) offset, target.remaining());
            }
        };
        Footer footer = Footer.parse(Footer.bytesOf(file), 1);
        Footer.RowGroup group = footer.groups().getFirst();
        int[] rows = IntStream.range(0, (int) group.rows()).toArray();
        int[] masks = IntStream.range(1, 256)
                .filter(mask -> Integer.bitCount(mask) <= mostBits)
                .toArray();
        Workspace workspace = Workspace.acquire();
        for (ParquetColumn column : footer.columns()) {
            Supplier<Vector> scan = () -> new ColumnReader(file, group, column, workspace)
                    .read(0, rows.length, rows, rows.length, Scratch.NONE);
            Vector sound = scan.get();
            ByteRange pages = group.ranges(column).getFirst();
            for (int at = (int) pages.start(); at < pages.end(); at++) {
                for (int mask : masks) {
                    bytes[at] ^= (byte) mask;
                    try {
                        assertThat(scan.get())
                                .as("bits %x of byte %d of %s", mask, at - pages.start(), column.name())
                                .usingRecursiveComparison()
                                .isEqualTo(sound);
                    } catch (RuntimeException noticed) {
                        assertThat(noticed).hasMessageContaining("in column " + column.name());
                    }
                    bytes[at] ^= (byte) mask;
                }
            }
        }
    }
}
