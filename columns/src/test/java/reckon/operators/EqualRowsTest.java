package reckon.operators;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.columns.Batch;
import reckon.columns.Hashes;
import reckon.columns.Rows;
import reckon.columns.Vector;
import reckon.columns.Vectors;

class EqualRowsTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 0xF0000000, -1})
    void equalRowsGetOneNameHoweverManyHashesCollide(int keptBits) {
        Random random = new Random(keptBits);
        int count = 2000;
        Vector words = new Vector.Dictionary(
                random.ints(count, 0, 3).toArray(), Vectors.strings(List.of("twice", "once", "twice")), 3, null);
        Batch batch = new Batch(
                count, List.of(new Vector.Longs(random.longs(count, 0, 400).toArray(), null), words));

        int[] named = EqualRows.of(
                batch,
                Arrays.stream(Hashes.tagsOf(batch)).map(tag -> tag & keptBits).toArray());

        List<List<Object>> rows = Rows.of(batch);
        assertThat(Arrays.stream(named).mapToObj(rows::get).toList()).isEqualTo(rows);
        assertThat(Arrays.stream(named).distinct().count())
                .isEqualTo(rows.stream().distinct().count());
    }
}
