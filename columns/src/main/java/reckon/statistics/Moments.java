package reckon.statistics;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.plan.ReckonException;
import reckon.plan.Statistic;
import reckon.statistics.ExactSum.Value;

/**
 * The states of one {@link Statistic}: the count of rows, flags for the values that are not finite, and an {@link
 * ExactSum} for each product of the arguments that it needs. The arguments are y and x, in SQL's order, or y alone.
 * Nothing is rounded before the differences have been taken. NULL, NaN and errors come where DuckDB's functions have them.
 */
final class Moments implements States {
    private record Term(int timesY, int timesX) {}

    private static final Term Y = new Term(1, 0);
    private static final Term YY = new Term(2, 0);
    private static final Term YYY = new Term(3, 0);
    private static final Term YYYY = new Term(4, 0);
    private static final Term X = new Term(0, 1);
    private static final Term XX = new Term(0, 2);
    private static final Term XY = new Term(1, 1);

    /** At least 256 bits below the greatest term's first. A fourth power has 212. */
    private static final ExactSum LONG_SUM = new ExactSum(11);
    /** At least 160 bits. A square has 106, and only squares of like magnitude can cancel. */
    private static final ExactSum SHORT_SUM = new ExactSum(8);

    private static final int COUNT = 0;
    /** Two bits for y and two for x: one for each infinity, and both for NaN. */
    private static final int FLAGS = 1;

    private static final int HEAD_WORDS = 2;

    private final Statistic statistic;
    private final List<Term> terms;
    private final Term[] termsInTurn;
    private final ExactSum sums;
    private final long[] digits = new long[ExactSum.TERM_DIGITS];

    Moments(Statistic statistic) {
        this.statistic = statistic;
        this.terms = switch (statistic) {
            case SUM, AVG -> List.of(Y);
            case VAR_SAMP, VAR_POP, STDDEV_SAMP, STDDEV_POP, SEM -> List.of(Y, YY);
            case PRODUCT -> throw new IllegalArgumentException("A product is no sum of powers");
            case SKEWNESS -> List.of(Y, YY, YYY);
            case KURTOSIS, KURTOSIS_POP -> List.of(Y, YY, YYY, YYYY);
            case REGR_AVGX, REGR_AVGY -> List.of(Y, X);
            case REGR_SYY -> List.of(Y, X, YY);
            case COVAR_POP, COVAR_SAMP, REGR_SXY -> List.of(Y, X, XY);
            case REGR_SXX -> List.of(X, XX);
            case REGR_SLOPE, REGR_INTERCEPT -> List.of(Y, X, XY, XX);
            case CORR, REGR_R2 -> List.of(Y, X, XY, XX, YY);
        };
        this.termsInTurn = terms.toArray(Term[]::new);
        this.sums = terms.size() == 1 || terms.contains(YYY) ? LONG_SUM : SHORT_SUM;
    }

    @Override
    public int words() {
        return sumAt(0, terms.size());
    }

    private int sumAt(int state, int term) {
        return state + HEAD_WORDS + term * sums.words();
    }

    @Override
    public void add(long[] states, int at, double y, double x) {
        states[at + COUNT]++;
        states[at + FLAGS] |= flags(y) | (flags(x) << 2);
        double finiteY = Double.isFinite(y) ? y : 0;
        double finiteX = Double.isFinite(x) ? x : 0;
        for (int i = 0; i < termsInTurn.length; i++) {
            Term term = termsInTurn[i];
            double first = term.timesY > 0 ? finiteY : finiteX;
            switch (term.timesY + term.timesX) {
                case 1 -> sums.add(states, sumAt(at, i), first);
                case 2 -> sums.add(states, sumAt(at, i), first, term.timesX > 0 ? finiteX : finiteY);
                default -> sums.addPower(states, sumAt(at, i), first, term.timesY, digits);
            }
        }
    }

    private static long flags(double value) {
        return Double.isFinite(value) ? 0 : Double.isNaN(value) ? 3 : value > 0 ? 1 : 2;
    }

    @Override
    public void combine(long[] sources, int from, long[] states, int at) {
        states[at + COUNT] += sources[from + COUNT];
        states[at + FLAGS] |= sources[from + FLAGS];
        for (int i = 0; i < termsInTurn.length; i++) {
            sums.combine(sources, sumAt(from, i), states, sumAt(at, i));
        }
    }

    @Override
    public @Nullable Double result(long[] states, int at) {
        long count = states[at + COUNT];
        long leastCount = switch (statistic) {
            case VAR_SAMP, STDDEV_SAMP, COVAR_SAMP, KURTOSIS_POP -> 2;
            case SKEWNESS -> 3;
            case KURTOSIS -> 4;
            default -> 1;
        };
        return count < leastCount ? null : new Result(states, at, count).value();
    }

    /** The formulas, for {@code n} rows. */
    private final class Result {
        private final long[] states;
        private final int state;
        private final long n;

        Result(long[] states, int state, long n) {
            this.states = states;
            this.state = state;
            this.n = n;
        }

        @Nullable
        Double value() {
            return switch (statistic) {
                case SUM -> total(Y);
                case AVG, REGR_AVGY -> total(Y) / n;
                case REGR_AVGX -> total(X) / n;
                case VAR_SAMP -> covariance(YY, n - 1);
                case VAR_POP -> n == 1 ? 0 : covariance(YY, n);
                case STDDEV_SAMP -> Math.sqrt(covariance(YY, n - 1));
                case STDDEV_POP -> n == 1 ? 0 : Math.sqrt(covariance(YY, n));
                case SEM -> Math.sqrt(covariance(YY, n)) / Math.sqrt((double) n);
                case COVAR_POP -> covariance(XY, n);
                case COVAR_SAMP -> covariance(XY, n - 1);
                case REGR_SXX -> n == 1 ? 0 : covariance(XX, 1);
                case REGR_SYY -> n == 1 ? 0 : covariance(YY, 1);
                case REGR_SXY -> covariance(XY, 1);
                case CORR ->
                    Math.copySign(Math.sqrt(squaredCorrelation()), spread(XY).signum());
                case REGR_SLOPE -> isFinite(XY) && !isConstant(XX) ? spread(XY).over(spread(XX)) : Double.NaN;
                case REGR_INTERCEPT -> isFinite(XY) && !isConstant(XX) ? intercept() : null;
                case REGR_R2 -> isConstant(XX) ? null : determination();
                case SKEWNESS, KURTOSIS, KURTOSIS_POP -> shape();
                case PRODUCT -> throw new AssertionError();
            };
        }

        private Value sum(Term term) {
            return sums.value(states, sumAt(state, terms.indexOf(term)));
        }

        private long flagsOf(Term term) {
            return states[state + FLAGS] & ((term.timesY > 0 ? 3 : 0) | (term.timesX > 0 ? 3 << 2 : 0));
        }

        private boolean isFinite(Term term) {
            return flagsOf(term) == 0;
        }

        private boolean isConstant(Term square) {
            return n == 1 || (isFinite(square) && spread(square).signum() == 0);
        }

        private double total(Term term) {
            return switch ((int) (flagsOf(term) >> (2 * term.timesX))) {
                case 0 -> sums.rounded(states, sumAt(state, terms.indexOf(term)));
                case 1 -> Double.POSITIVE_INFINITY;
                case 2 -> Double.NEGATIVE_INFINITY;
                default -> Double.NaN;
            };
        }

        /** The population's covariance or variance, times the square of the count. */
        private Value spread(Term product) {
            return sum(product).times(n).minus(sum(product.timesY > 0 ? Y : X).times(sum(product.timesX > 0 ? X : Y)));
        }

        private double covariance(Term product, long divisor) {
            return isFinite(product) ? spread(product).over(Value.of(n).times(divisor)) : Double.NaN;
        }

        private double squaredCorrelation() {
            Value both = spread(XY);
            return isFinite(XY) && !isConstant(XX) && !isConstant(YY)
                    ? Math.min(1, both.times(both).over(spread(XX).times(spread(YY))))
                    : Double.NaN;
        }

        private double determination() {
            return isConstant(YY) ? 1 : squaredCorrelation();
        }

        private double intercept() {
            Value ofX = spread(XX);
            return sum(Y).times(ofX).minus(sum(X).times(spread(XY))).over(ofX.times(n));
        }

        private @Nullable Double shape() {
            if (!isFinite(Y)) {
                throw new ReckonException(ReckonException.Kind.DATA, "A skewness or kurtosis is out of range");
            }
            if (isConstant(YY)) {
                return null;
            }
            Value y = sum(Y);
            Value second = spread(YY);
            // Each central moment is times the count to its own power.
            Value third = sum(YYY).times(n)
                    .times(n)
                    .minus(y.times(second).times(3))
                    .minus(y.times(y).times(y));
            Value squared = second.times(second);
            if (statistic == Statistic.SKEWNESS) {
                double ofPopulation = Math.sqrt(third.times(third).over(squared.times(second)));
                return Math.copySign(ofPopulation, third.signum()) * Math.sqrt(n * (n - 1.0)) / (n - 2);
            }
            Value fourth = sum(YYYY)
                    .times(n)
                    .times(n)
                    .times(n)
                    .minus(y.times(third).times(4))
                    .minus(y.times(y).times(second).times(6))
                    .minus(y.times(y).times(y).times(y));
            return statistic == Statistic.KURTOSIS_POP
                    ? fourth.minus(squared.times(3)).over(squared)
                    : fourth.times(n + 1)
                            .minus(squared.times(3).times(n - 1))
                            .times(n - 1)
                            .over(squared.times(n - 2).times(n - 3));
        }
    }
}
