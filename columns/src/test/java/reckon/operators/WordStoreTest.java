package reckon.operators;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reckon.columns.Vector.Bytes;

class WordStoreTest {
    private final Random random = new Random(1);
    private final WordStore store = new WordStore();
    private final List<byte[]> words = new ArrayList<>();

    @Test
    void wordsOfAnyLengthComeBackAcrossChunks() {
        // The first two fill a chunk exactly, and the empty one then lies in none.
        IntStream.of(65_531, 5, 0, 200_000).forEach(this::add);
        random.ints(30_000, 0, 40).forEach(this::add);

        for (int word = 0; word < words.size(); word++) {
            byte[] other = words.get(word).clone();
            assertThat(store.isSame(word, other, 0, other.length)).isTrue();
            if (other.length > 0) {
                assertThat(store.isSame(word, other, 0, other.length - 1)).isFalse();
                other[word % 2 == 0 ? random.nextInt(other.length) : other.length - 1]++;
                assertThat(store.isSame(word, other, 0, other.length)).isFalse();
            }
        }
        assertGathers(IntStream.range(0, words.size()).toArray());
        assertGathers(random.ints(5_000, 0, words.size()).toArray());
    }

    private void add(int length) {
        byte[] padded = new byte[3 + length + random.nextInt(20)];
        random.nextBytes(padded);
        assertThat(store.add(padded, 3, length)).isEqualTo(words.size());
        words.add(Arrays.copyOfRange(padded, 3, 3 + length));
    }

    private void assertGathers(int[] wanted) {
        Bytes found = store.gather(wanted, null);
        for (int i = 0; i < wanted.length; i++) {
            assertThat(Arrays.copyOfRange(found.data(), found.offsets()[i], found.offsets()[i + 1]))
                    .isEqualTo(words.get(wanted[i]));
        }
    }
}
