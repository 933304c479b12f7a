package reckon.acceptance.sql;

import java.math.BigDecimal;
import java.math.RoundingMode;

/** A fraction of BigDecimals, which shares no arithmetic with Reckon. */
record Ratio(BigDecimal above, BigDecimal below) {
    static Ratio of(Object number) {
        return new Ratio(new BigDecimal(number.toString()), BigDecimal.ONE);
    }

    Ratio plus(Ratio other) {
        return new Ratio(above.multiply(other.below).add(other.above.multiply(below)), below.multiply(other.below));
    }

    Ratio minus(Ratio other) {
        return plus(other.times(of(-1)));
    }

    Ratio times(Ratio other) {
        return new Ratio(above.multiply(other.above), below.multiply(other.below));
    }

    Ratio over(Ratio other) {
        return times(new Ratio(other.below, other.above));
    }

    int sign() {
        return above.signum() * below.signum();
    }

    int compare(Ratio other) {
        return minus(other).sign();
    }

    BigDecimal rounded(int digits, RoundingMode mode) {
        return above.divide(below, digits, mode);
    }
}
