package reckon.operators;

import java.util.List;
import java.util.Optional;
import reckon.columns.Literals;
import reckon.columns.Vector;
import reckon.plan.Expr;
import reckon.plan.Type;
import reckon.plan.WindowCall;

/** A window function that depends only on where a row stands in its partition. */
interface Ranking {
    /** The value as a {@link Vector.Longs} holds it. */
    long at(Place place);

    /** Empty for every other call. */
    static Optional<Ranking> of(WindowCall call) {
        if (!call.call().orderBy().isEmpty()
                || !call.call().filter().equals(Expr.Literal.TRUE)
                || call.frame().exclusion() != WindowCall.Exclusion.NO_OTHERS) {
            return Optional.empty();
        }
        return switch (call.function()) {
            case "row_number" -> Optional.of(Place::rowNumber);
            case "rank" -> Optional.of(Place::rank);
            case "dense_rank", "rank_dense" -> Optional.of(Place::denseRank);
            case "percent_rank" -> Optional.of(place -> share(place.rank() - 1, Math.max(1, place.size() - 1)));
            case "cume_dist" -> Optional.of(place -> share(place.lastPeerNumber(), place.size()));
            case "ntile" -> positiveLiteral(call.call().arguments()).map(tiles -> place -> tile(place, tiles));
            default -> Optional.empty();
        };
    }

    private static Optional<Long> positiveLiteral(List<Expr> arguments) {
        if (arguments.size() == 1
                && arguments.getFirst() instanceof Expr.Literal literal
                && List.of(Type.INTEGER, Type.BIGINT).contains(literal.of())) {
            return Literals.parse(literal)
                    .map(row -> ((Vector.Longs) row).values()[0])
                    .filter(value -> value > 0);
        }
        return Optional.empty();
    }

    private static long share(long part, long whole) {
        return Double.doubleToRawLongBits((double) part / (double) whole);
    }

    /** The first tiles take one row more each, until the rest divides evenly. */
    private static long tile(Place place, long tiles) {
        long smallSize = place.size() / tiles;
        long largeTiles = place.size() % tiles;
        long before = place.rowNumber() - 1;
        return 1
                + (before < largeTiles * (smallSize + 1)
                        ? before / (smallSize + 1)
                        : (before - largeTiles) / smallSize);
    }
}
