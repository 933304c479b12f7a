package reckon.input.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import reckon.parquet.RandomAccess;
import reckon.plan.FileRead;

class ReadHashTest {
    private record InMemory(byte[] bytes) implements RandomAccess {
        @Override
        public long size() {
            return bytes.length;
        }

        @Override
        public void read(long offset, ByteBuffer target) {
            target.put(bytes, (int) offset, target.remaining());
        }
    }

    @Test
    void readsInAnyOrderSeeExactlyTheChangesOfTheirBytesAndAddUpToTheFilesCrc() {
        Random random = new Random(1);
        for (int trial = 0; trial < 200; trial++) {
            byte[] bytes = new byte[1 + random.nextInt(400)];
            random.nextBytes(bytes);
            InMemory file = new InMemory(bytes);
            ReadHash hash = new ReadHash(bytes.length);
            BitSet covered = new BitSet();
            for (int read = random.nextInt(12); read > 0; read--) {
                int start = random.nextInt(bytes.length);
                int end = Math.min(bytes.length, start + random.nextInt(60));
                hash.add(start, ByteBuffer.wrap(bytes, start, end - start));
                covered.set(start, end);
            }
            FileRead read = hash.result("a", "");
            assertThat(ReadHash.bytesOf(read)).isEqualTo(covered.cardinality());
            for (int at = 0; at < bytes.length; at++) {
                bytes[at]++;
                assertThat(ReadHash.matches(read, file)).isEqualTo(!covered.get(at));
                bytes[at]--;
            }

            hash.complete(file, 0, file.size());
            CRC32C whole = new CRC32C();
            whole.update(bytes);
            assertThat(hash.result("a", "").crc()).isEqualTo((int) whole.getValue());
            assertThat(hash.result("a", "").extents()).containsExactly(0, bytes.length);
        }
    }
}
