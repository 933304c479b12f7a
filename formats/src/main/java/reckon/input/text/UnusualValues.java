package reckon.input.text;

import static reckon.input.text.UsualValues.UNUSUAL;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Queries;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.plan.Json;
import reckon.plan.Type;
import reckon.sql.Sql;

/** Reads the values of a column that {@link UsualValues} has left, each distinct text once. */
public record UnusualValues(Type type, TextType textType, Queries queries) {
    /**
     * @param usual has {@link UsualValues#UNUSUAL} for them, and may be overwritten
     * @param misfits is told of each row whose text does not fit. If it returns, the row's value means nothing.
     */
    public Vector fill(Vector.Longs usual, IntFunction<String> textOf, IntConsumer misfits) {
        long[] values = usual.values();
        Map<String, Integer> numbers = new HashMap<>();
        List<Exact> distinct = new ArrayList<>();
        int[] positions = new int[values.length];
        for (int i = 0; i < values.length; i++) {
            positions[i] = values[i] != UNUSUAL
                    ? -1
                    : numbers.computeIfAbsent(textOf.apply(i), text -> {
                        Optional<Exact> value = text.contains("\ufffd") ? Optional.empty() : textType.read(text);
                        value.ifPresent(distinct::add);
                        return value.isPresent() ? distinct.size() - 1 : -1;
                    });
        }
        Vector converted = distinct.isEmpty()
                ? Vectors.nulls(type, values.length)
                : Vectors.gatherOrNull(vectorOf(distinct), positions, values.length);
        for (int i = 0; i < values.length; i++) {
            if (values[i] == UNUSUAL) {
                if (converted.isNull(i)) {
                    misfits.accept(i);
                }
                values[i] = converted instanceof Vector.Longs longs ? longs.values()[i] : 0;
            } else if (converted instanceof Vector.Wides wides) {
                wides.low()[i] = values[i];
                wides.high()[i] = values[i] >> (Long.SIZE - 1);
            }
        }
        return switch (converted) {
            case Vector.Longs _ -> usual;
            case Vector.Wides wides -> new Vector.Wides(wides.low(), wides.high(), usual.nulls());
            default -> converted;
        };
    }

    private Vector vectorOf(List<Exact> values) {
        List<BigInteger> stored =
                values.stream().map(Exact::stored).filter(Objects::nonNull).toList();
        if (stored.size() == values.size()) {
            long[] low = stored.stream().mapToLong(BigInteger::longValue).toArray();
            return Vectors.isWide(type)
                    ? new Vector.Wides(
                            low,
                            stored.stream()
                                    .mapToLong(
                                            value -> value.shiftRight(Long.SIZE).longValue())
                                    .toArray(),
                            null)
                    : new Vector.Longs(low, null);
        }
        String texts =
                Json.TEXT.writeValueAsString(values.stream().map(Exact::text).toList());
        String sql = "SELECT " + textType.cast("v") + " FROM (SELECT unnest(from_json(" + Sql.literal(texts)
                + ", '[\"VARCHAR\"]')) AS v)";
        try (BatchStream result = queries.query(sql, List.of(type))) {
            return Batches.collect(result, List.of(type)).vector(0);
        }
    }
}
