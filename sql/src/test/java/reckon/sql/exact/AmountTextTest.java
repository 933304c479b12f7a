package reckon.sql.exact;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AmountTextTest {
    private record Parts(BigInteger above, BigInteger below) {
        String text() {
            return AmountText.of(Amount.of(above, below));
        }

        int compare(Parts other) {
            return above.multiply(other.below).compareTo(other.above.multiply(below));
        }
    }

    private static BigInteger number(Random random) {
        return new BigInteger(List.of(2, 5, 30, 60, 64, 90, 300).get(random.nextInt(7)), random);
    }

    @Test
    void textsAreEqualAndSortAsTheirFractionsDoAndReadBack() {
        Random random = new Random(1);
        for (int i = 0; i < 50_000; i++) {
            BigInteger above =
                    random.nextBoolean() ? number(random) : number(random).negate();
            Parts one = new Parts(above, number(random).add(BigInteger.ONE));
            BigInteger factor = number(random).add(BigInteger.ONE);
            // The same in other terms, or just beside it.
            Parts near = new Parts(
                    one.above.multiply(factor).add(BigInteger.valueOf(random.nextInt(-1, 2))),
                    one.below.multiply(factor));
            for (Parts other : List.of(near, new Parts(number(random), factor))) {
                assertThat(Integer.signum(one.text().compareTo(other.text())))
                        .as("%s and %s", one, other)
                        .isEqualTo(one.compare(other));
            }
            Amount.Large read = ((Amount.Fraction) AmountText.parse(near.text())).large();
            assertThat(new Parts(read.numerator(), read.denominator()).compare(near))
                    .isZero();
        }
    }

    @Test
    void theInfinitiesAndNanSortAsInSql() {
        List<String> texts = Stream.of(
                        new Amount.Inexact(Double.NEGATIVE_INFINITY),
                        Amount.decimal(Long.MIN_VALUE, 0),
                        Amount.decimal(Long.MAX_VALUE, 0),
                        new Amount.Inexact(Double.POSITIVE_INFINITY),
                        new Amount.Inexact(Double.NaN))
                .map(AmountText::of)
                .toList();
        assertThat(texts).isSorted().doesNotHaveDuplicates();
        assertThat(texts).map(text -> AmountText.of(AmountText.parse(text))).isEqualTo(texts);
    }
}
