package reckon.input.types;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.plan.Type;
import reckon.plan.Type.Kind;
import reckon.sql.database.Types;

/**
 * Which types hold every value of which others. Stock DuckDB casts each file to the first one's types, and so rounds
 * 1.005 to cents or not, depending on how the files are named. A few pairs fit only as far as {@link Conversion} finds
 * that each value does.
 */
public final class Widening {
    private static final int MAX_DECIMAL_DIGITS = 38;
    private static final List<Kind> SIGNED =
            List.of(Kind.TINYINT, Kind.SMALLINT, Kind.INTEGER, Kind.BIGINT, Kind.HUGEINT);
    private static final List<Kind> UNSIGNED = List.of(Kind.UTINYINT, Kind.USMALLINT, Kind.UINTEGER, Kind.UBIGINT);

    /** Nanoseconds end in 2262, and far more files have a 9999-12-31 than a seventh digit after the second. */
    private static final List<Kind> TIMES =
            List.of(Kind.DATE, Kind.TIMESTAMP_S, Kind.TIMESTAMP_MS, Kind.TIMESTAMP_NS, Kind.TIMESTAMP);

    /** As a sum of integers is published. Reckon 0.2.0 published it as a DOUBLE. */
    private static final Type WHOLE = Type.decimal(MAX_DECIMAL_DIGITS, 0);

    private Widening() {}

    /** @param union whether anything may become VARCHAR and a struct may lack fields, as union_by_name allows */
    public static boolean fits(Type from, Type to, boolean union) {
        Kind kind = from.kind();
        if (from.equals(to)
                || from.equals(StoredTypes.NOTHING)
                || (to.equals(Type.VARCHAR) && (union || kind == Kind.VARCHAR))) {
            return true;
        }
        return switch (to.kind()) {
            case DECIMAL ->
                (kind == Kind.DOUBLE && to.equals(WHOLE))
                        || (from.scale() <= to.scale() && wholeDigits(from) <= mostWholeDigitsFor(to));
            case DOUBLE -> kind == Kind.FLOAT || (kind != Kind.DECIMAL && wholeDigits(from) <= 10);
            case LIST, MAP ->
                kind == to.kind()
                        && IntStream.range(0, to.children().size())
                                .allMatch(i -> fits(
                                        from.children().get(i), to.children().get(i), union));
            case STRUCT -> kind == Kind.STRUCT && fieldsFit(from, to, union);
            case TIMESTAMP_NS -> false;
            default ->
                Stream.of(SIGNED, UNSIGNED, TIMES)
                                .anyMatch(
                                        kinds -> kinds.contains(kind) && kinds.indexOf(kind) < kinds.indexOf(to.kind()))
                        || (UNSIGNED.contains(kind) && UNSIGNED.indexOf(kind) < SIGNED.indexOf(to.kind()));
        };
    }

    /** Every sum has 38 digits, whatever its values, and no type is wider. So such a decimal takes any exact number that it can hold. */
    private static int mostWholeDigitsFor(Type decimal) {
        return decimal.width() == MAX_DECIMAL_DIGITS ? MAX_DECIMAL_DIGITS : wholeDigits(decimal);
    }

    /** In a table, the field's type says whether a time has a zone, and nanoseconds and unsigned integers fit value by value. */
    public static boolean fitsField(Type stored, Type field) {
        return fits(asCounted(stored), asCounted(field), true);
    }

    private static Type asCounted(Type type) {
        return NestedTypes.withLeaves(type, leaf -> switch (leaf.kind()) {
            case TIMESTAMPTZ, TIMESTAMP_NS -> Type.of(Kind.TIMESTAMP);
            case UINTEGER -> Type.of(Kind.INTEGER);
            case UBIGINT -> Type.BIGINT;
            default -> leaf;
        });
    }

    private static boolean fieldsFit(Type from, Type to, boolean union) {
        List<String> stored = NestedTypes.fieldKeys(from);
        List<String> wanted = NestedTypes.fieldKeys(to);
        return (union || stored.size() == wanted.size())
                && Set.copyOf(stored).size() == stored.size()
                && wanted.containsAll(stored)
                && IntStream.range(0, stored.size())
                        .allMatch(i ->
                                fits(from.children().get(i), to.children().get(wanted.indexOf(stored.get(i))), union));
    }

    /** The narrowest type that all of these fit. A struct has every field that some of them has. */
    public static Optional<Type> common(List<Type> all, boolean union) {
        List<Type> types =
                all.stream().filter(type -> !type.equals(StoredTypes.NOTHING)).toList();
        if (types.isEmpty()) {
            return Optional.of(StoredTypes.NOTHING);
        }
        Type first = types.getFirst();
        if (!first.children().isEmpty() && types.stream().allMatch(type -> type.kind() == first.kind())) {
            return first.kind() == Kind.STRUCT
                    ? commonStruct(types, union)
                    : commonOfEach(
                                    IntStream.range(0, first.children().size())
                                            .mapToObj(i -> types.stream()
                                                    .map(type -> type.children().get(i))
                                                    .toList())
                                            .toList(),
                                    union)
                            .map(children -> Types.withChildren(first, children));
        }
        int scale = types.stream().mapToInt(Type::scale).max().orElse(0);
        int digits = types.stream().mapToInt(Widening::wholeDigits).max().orElse(0) + scale;
        Stream<Type> wider = Stream.concat(
                SIGNED.stream().map(Type::of),
                Stream.of(
                                Type.decimal(Math.clamp(digits, 1, MAX_DECIMAL_DIGITS), scale),
                                Type.DOUBLE,
                                Type.of(Kind.TIMESTAMP))
                        .filter(type -> !type.equals(WHOLE) || !types.contains(Type.DOUBLE)));
        return Stream.concat(types.stream(), wider)
                .filter(candidate -> types.stream().allMatch(type -> fits(type, candidate, union)))
                .findFirst();
    }

    private static Optional<Type> commonStruct(List<Type> structs, boolean union) {
        SequencedMap<String, List<Type>> fields = new LinkedHashMap<>();
        List<String> names = new ArrayList<>();
        for (Type struct : structs) {
            List<String> own = Types.fieldNames(struct);
            List<String> keys = NestedTypes.fieldKeys(struct);
            for (int i = 0; i < keys.size(); i++) {
                if (!fields.containsKey(keys.get(i))) {
                    names.add(own.get(i));
                }
                fields.computeIfAbsent(keys.get(i), _ -> new ArrayList<>())
                        .add(struct.children().get(i));
            }
        }
        return commonOfEach(fields.values(), union).map(children -> Types.struct(names, children));
    }

    private static Optional<List<Type>> commonOfEach(Collection<List<Type>> children, boolean union) {
        List<Type> common = children.stream()
                .flatMap(types -> common(types, union).stream())
                .toList();
        return common.size() == children.size() ? Optional.of(common) : Optional.empty();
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
