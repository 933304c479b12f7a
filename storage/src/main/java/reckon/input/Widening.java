package reckon.input;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import reckon.plan.Type;
import reckon.plan.Type.Kind;

/**
 * Which types hold every value of which others. Stock DuckDB casts each file to the first one's types, and so rounds
 * 1.005 to cents or not, depending on how the files are named.
 */
final class Widening {
    private static final int MAX_DECIMAL_DIGITS = 38;
    private static final List<Kind> SIGNED =
            List.of(Kind.TINYINT, Kind.SMALLINT, Kind.INTEGER, Kind.BIGINT, Kind.HUGEINT);
    private static final List<Kind> UNSIGNED = List.of(Kind.UTINYINT, Kind.USMALLINT, Kind.UINTEGER, Kind.UBIGINT);
    private static final List<Kind> TIMES =
            List.of(Kind.DATE, Kind.TIMESTAMP_S, Kind.TIMESTAMP_MS, Kind.TIMESTAMP, Kind.TIMESTAMP_NS);

    private Widening() {}

    /** @param toText whether anything may become VARCHAR, as union_by_name allows */
    static boolean fits(Type from, Type to, boolean toText) {
        if (from.equals(to) || (toText && to.equals(Type.VARCHAR))) {
            return true;
        }
        Kind kind = from.kind();
        return switch (to.kind()) {
            case DECIMAL -> from.scale() <= to.scale() && wholeDigits(from) <= wholeDigits(to);
            case DOUBLE -> kind == Kind.FLOAT || (kind != Kind.DECIMAL && wholeDigits(from) <= 10);
            case LIST ->
                kind == Kind.LIST
                        && fits(from.children().getFirst(), to.children().getFirst(), toText);
            default ->
                Stream.of(SIGNED, UNSIGNED, TIMES)
                                .anyMatch(
                                        kinds -> kinds.contains(kind) && kinds.indexOf(kind) < kinds.indexOf(to.kind()))
                        || (UNSIGNED.contains(kind) && UNSIGNED.indexOf(kind) < SIGNED.indexOf(to.kind()));
        };
    }

    static boolean isInteger(Type type) {
        return SIGNED.contains(type.kind()) || UNSIGNED.contains(type.kind());
    }

    /** The narrowest type that all of these fit. */
    static Optional<Type> common(List<Type> types, boolean toText) {
        int scale = types.stream().mapToInt(Type::scale).max().orElse(0);
        int digits = types.stream().mapToInt(Widening::wholeDigits).max().orElse(0) + scale;
        Stream<Type> wider = Stream.concat(
                SIGNED.stream().map(Type::of),
                Stream.of(Type.decimal(Math.min(digits, MAX_DECIMAL_DIGITS), scale), Type.DOUBLE));
        return Stream.concat(types.stream(), wider)
                .filter(candidate -> types.stream().allMatch(type -> fits(type, candidate, toText)))
                .findFirst();
    }

    /** The digits before the point; more than any DECIMAL has if the type is no exact number. */
    private static int wholeDigits(Type type) {
        return switch (type.kind()) {
            case TINYINT, UTINYINT -> 3;
            case SMALLINT, USMALLINT -> 5;
            case INTEGER, UINTEGER -> 10;
            case BIGINT -> 19;
            case UBIGINT -> 20;
            case DECIMAL -> type.width() - type.scale();
            default -> MAX_DECIMAL_DIGITS + 1;
        };
    }
}
