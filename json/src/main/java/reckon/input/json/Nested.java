package reckon.input.json;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import reckon.columns.Queries;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.plan.Type;
import reckon.plan.Type.Kind;
import reckon.sql.database.Types;

/** Objects as structs or maps, and arrays as lists. What they hold converts as a column of its own. */
final class Nested implements Converter {
    private final Type type;
    private final List<Converter> children;
    private final List<String> paths;
    private final RequiredKeys required;
    private final Members members;
    /** Of an ARRAY, or else -1. */
    private final int size;

    Nested(String path, Type type, JsonDialect dialect, Queries queries) {
        this.type = type;
        required = dialect.keys();
        paths = IntStream.range(0, type.children().size())
                .mapToObj(child -> RequiredKeys.pathOf(path, type, child))
                .toList();
        children = IntStream.range(0, paths.size())
                .mapToObj(
                        child -> Converter.of(paths.get(child), type.children().get(child), dialect, queries))
                .toList();
        members = new Members(type.kind() == Kind.STRUCT ? Types.fieldNames(type) : List.of());
        String sql = type.sql();
        size = type.kind() == Kind.ARRAY ? Integer.parseInt(sql, sql.lastIndexOf('[') + 1, sql.length() - 1, 10) : -1;
    }

    @Override
    public Vector read(byte[] text, Spans values, int count, Misfits misfits) {
        boolean isObject = type.kind() == Kind.STRUCT || type.kind() == Kind.MAP;
        boolean[] nulls = new boolean[count];
        for (int i = 0; i < count; i++) {
            nulls[i] = values.isNull(text, i);
            if (!nulls[i] && text[values.start(i)] != (isObject ? '{' : '[')) {
                misfits.add(values.start(i), values.end(i), "It must be an " + (isObject ? "object" : "array"));
                nulls[i] = true;
            }
        }
        return type.kind() == Kind.STRUCT ? structs(text, values, nulls, misfits) : lists(text, values, nulls, misfits);
    }

    private Vector structs(byte[] text, Spans values, boolean[] nulls, Misfits misfits) {
        int count = nulls.length;
        Spans[] spans = members.newSpans(count);
        for (int i = 0; i < count; i++) {
            try {
                if (!nulls[i]) {
                    members.read(text, values.start(i), spans, i);
                }
            } catch (Grammar.Malformed twice) {
                misfits.add(values.start(i), values.end(i), "It has a key twice");
            }
        }
        List<Vector> fields = new ArrayList<>();
        for (int field = 0; field < spans.length; field++) {
            if (required.has(paths.get(field))) {
                for (int i = 0; i < count; i++) {
                    if (!nulls[i] && !spans[field].has(i)) {
                        misfits.add(values.start(i), values.end(i), "It " + required.lackOf(paths.get(field)));
                    }
                }
            }
            fields.add(children.get(field).read(text, spans[field], count, misfits));
        }
        return new Vector.Structs(fields, Vectors.nullsWhere(count, row -> nulls[row]));
    }

    private Vector lists(byte[] text, Spans values, boolean[] nulls, Misfits misfits) {
        boolean isMap = type.kind() == Kind.MAP;
        char close = isMap ? '}' : ']';
        int count = nulls.length;
        int[] offsets = new int[count + 1];
        Spans keys = new Spans(count);
        Spans items = new Spans(count);
        int total = 0;
        for (int i = 0; i < count; i++) {
            int at = nulls[i] ? 0 : Grammar.spaces(text, values.start(i) + 1);
            for (; !nulls[i] && text[at] != close; total++) {
                if (isMap) {
                    keys.add(total, at, Grammar.key(text, at));
                    at = Grammar.colon(text, keys.end(total));
                }
                items.add(total, at, Grammar.value(text, at, 0));
                at = Grammar.next(text, items.end(total), close);
            }
            offsets[i + 1] = total;
            if (size >= 0 && !nulls[i] && total - offsets[i] != size) {
                misfits.add(values.start(i), values.end(i), "It must have " + size + " elements");
            }
        }
        Vector elements = children.getLast().read(text, items, total, misfits);
        if (isMap) {
            Vector names = children.getFirst().read(text, keys, total, misfits);
            for (int i = 0; i < count; i++) {
                if (repeats(names, offsets[i], offsets[i + 1])) {
                    misfits.add(values.start(i), values.end(i), "It has a key twice");
                }
            }
            elements = new Vector.Structs(List.of(names, elements), null);
        }
        return new Vector.Lists(offsets, elements, Vectors.nullsWhere(count, row -> nulls[row]));
    }

    private static boolean repeats(Vector keys, int from, int to) {
        Set<Object> seen = new HashSet<>();
        for (int i = from; i < to; i++) {
            Object key = switch (keys) {
                case Vector.Longs v -> v.values()[i];
                case Vector.Wides v -> List.of(v.low()[i], v.high()[i]);
                case Vector.Bytes v -> ByteBuffer.wrap(v.data(), v.offsets()[i], v.offsets()[i + 1] - v.offsets()[i]);
                case Vector.Dictionary _ -> Vectors.text(keys, i);
                case Vector.Lists _, Vector.Structs _ -> i;
            };
            if (!seen.add(key)) {
                return true;
            }
        }
        return false;
    }
}
