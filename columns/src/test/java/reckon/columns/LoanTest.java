package reckon.columns;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoanTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1023, 1024, 1025, 2047, 70_001, 1 << 20, (1 << 20) + 1})
    void anArrayIsAtMostAnEighthTooLong(int length) {
        try (Loan loan = new Loan()) {
            assertThat(loan.bytes(length).length).isBetween(length, length + length / 8);
        }
    }

    @Test
    void anArrayIsLentAgainOnlyOnceItIsBack() {
        int length = 13_000_000;
        try (Loan first = new Loan();
                Loan second = new Loan()) {
            byte[] array = first.bytes(length);
            assertThat(System.identityHashCode(second.bytes(length))).isNotEqualTo(System.identityHashCode(array));
            first.close();
            assertThat(second.bytes(length - 1)).isSameAs(array);
        }
    }

    @Test
    void aPageIsReadFromTheEndOfALongerArray() {
        byte[] page = Pages.encode(new Batch(3, List.of(new Vector.Longs(new long[] {5, -1, 700}, null))));
        byte[] array = Pages.arrayFor(page.length, length -> new byte[length + 100]);
        System.arraycopy(page, 0, array, array.length - page.length, page.length);
        assertThat(((Vector.Longs) Pages.decode(array).vector(0)).values()).startsWith(5, -1, 700);
    }
}
