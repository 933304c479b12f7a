package reckon.columns;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import reckon.columns.Vector.Bytes;
import reckon.plan.Column;
import reckon.plan.Type;

/** The naive twin of a batch: lists of null, Long, String and List. Wide values are lists of their two halves. */
public final class Rows {
    private Rows() {}

    public static List<List<Object>> of(Batch batch) {
        return IntStream.range(0, batch.rows())
                .mapToObj(row -> row(batch.vectors(), row))
                .toList();
    }

    public static List<List<Object>> of(BatchStream stream) {
        List<List<Object>> rows = new ArrayList<>();
        for (Batch batch = stream.next(); batch != null; batch = stream.next()) {
            assertThat(batch.rows()).isPositive();
            rows.addAll(of(batch));
        }
        return rows;
    }

    /** The passing rows, of which there may be none, of a batch that has the layout's columns. */
    public static Batch passing(RowFilter filter, List<Column> layout, Batch batch) {
        int[] selected = new int[batch.rows()];
        int count = filter.select(Batches.pick(batch, Batches.positions(filter.columns(), layout)), selected);
        return Batches.keep(batch, selected, count);
    }

    /** For comparing many rows in any order. */
    public static Map<List<Object>, Long> counted(List<List<Object>> rows) {
        return rows.stream().collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
    }

    /** In any of the forms that a batch may take: with or without dictionaries, and with arrays that are too long. */
    public static Batch batch(List<Type> types, List<?> rows, Random random) {
        return new Batch(rows.size(), fields(types, rows, random));
    }

    private static List<Object> row(List<Vector> vectors, int row) {
        return vectors.stream().map(vector -> value(vector, row)).toList();
    }

    private static Object value(Vector vector, int row) {
        Object value = switch (vector) {
            case Vector.Longs v -> v.values()[row];
            case Vector.Wides v -> List.of(v.low()[row], v.high()[row]);
            case Bytes v -> new String(Arrays.copyOfRange(v.data(), v.offsets()[row], v.offsets()[row + 1]), UTF_8);
            case Vector.Dictionary v -> v.codes()[row] < v.size() ? value(v.words(), v.codes()[row]) : null;
            case Vector.Lists v ->
                IntStream.range(v.offsets()[row], v.offsets()[row + 1])
                        .mapToObj(i -> value(v.elements(), i))
                        .toList();
            case Vector.Structs v -> row(v.fields(), row);
        };
        assertThat(value).isNotNull();
        if (vector.isNull(row) && !(vector instanceof Vector.Dictionary || vector instanceof Vector.Structs)) {
            assertThat(value).as("the value at a NULL").isIn(0L, List.of(0L, 0L), "", List.of());
        }
        return vector.isNull(row) ? null : value;
    }

    private static List<Vector> fields(List<Type> types, List<?> rows, Random random) {
        return IntStream.range(0, types.size())
                .mapToObj(i -> vector(types.get(i), column(rows, i), random))
                .toList();
    }

    private static List<?> column(List<?> rows, int index) {
        return rows.stream()
                .map(row -> row == null ? null : ((List<?>) row).get(index))
                .toList();
    }

    private static Vector vector(Type type, List<?> exactValues, Random random) {
        List<Object> values = new ArrayList<>(exactValues);
        if (!values.isEmpty() && random.nextBoolean()) {
            values.add(values.getFirst());
        }
        boolean[] nulls = values.contains(null) || random.nextInt(4) == 0 ? new boolean[values.size()] : null;
        for (int i = 0; nulls != null && i < nulls.length; i++) {
            nulls[i] = values.get(i) == null;
        }
        return switch (type.kind()) {
            case VARCHAR -> random.nextBoolean() ? plain(values, nulls, random) : dictionary(values, nulls, random);
            case STRUCT -> new Vector.Structs(fields(type.children(), values, random), nulls);
            case LIST, MAP -> lists(type, values, nulls, random);
            default ->
                Vectors.isWide(type)
                        ? new Vector.Wides(longs(column(values, 0)), longs(column(values, 1)), nulls)
                        : new Vector.Longs(longs(values), nulls);
        };
    }

    private static long[] longs(List<?> values) {
        return values.stream()
                .mapToLong(value -> value == null ? 0 : (Long) value)
                .toArray();
    }

    private static Bytes plain(List<?> values, boolean[] nulls, Random random) {
        List<String> texts = new ArrayList<>(List.of(random.nextBoolean() ? "" : "unused"));
        values.forEach(value -> texts.add(value == null ? "" : (String) value));
        Bytes all = Vectors.strings(texts);
        return new Bytes(all.data(), Arrays.copyOfRange(all.offsets(), 1, all.offsets().length), nulls);
    }

    private static Vector dictionary(List<?> values, boolean[] nulls, Random random) {
        List<Object> words = new ArrayList<>(
                values.stream().filter(value -> value != null).distinct().toList());
        words.addAll(List.copyOf(words));
        IntStream.rangeClosed(0, random.nextInt(8) == 0 ? 300 : 0).forEach(i -> words.add("unused" + i));
        Collections.shuffle(words, random);
        int[] codes = values.stream()
                .mapToInt(value -> value == null
                        ? random.nextInt(words.size())
                        : random.nextBoolean() ? words.indexOf(value) : words.lastIndexOf(value))
                .toArray();
        return new Vector.Dictionary(codes, plain(words, null, random), words.size(), nulls);
    }

    private static Vector lists(Type type, List<?> values, boolean[] nulls, Random random) {
        List<Object> elements = new ArrayList<>(Collections.nCopies(random.nextInt(2), null));
        int[] offsets = new int[values.size() + 1];
        offsets[0] = elements.size();
        for (int i = 0; i < values.size(); i++) {
            elements.addAll(values.get(i) == null ? List.of() : (List<?>) values.get(i));
            offsets[i + 1] = elements.size();
        }
        Type element = type.kind() == Type.Kind.MAP
                ? new Type(Type.Kind.STRUCT, "entry", 0, 0, type.children())
                : type.children().getFirst();
        return new Vector.Lists(offsets, vector(element, elements, random), nulls);
    }
}
