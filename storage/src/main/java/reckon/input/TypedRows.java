package reckon.input;

import static reckon.plan.ReckonException.Kind.DATA;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Queries;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.input.text.UsualValues;
import reckon.plan.Json;
import reckon.plan.ReckonException;
import reckon.plan.Type;
import reckon.sql.Sql;

/** Converts rows of text, only at the rows that are asked for. A value that does not fit fails with its line. */
final class TypedRows implements FileRows {
    private static final int MAX_SHOWN_CHARACTERS = 80;

    private final TextRows source;
    private final List<StoredColumn> columns;
    private final List<TextCast> casts;
    private final Queries queries;

    TypedRows(TextRows source, List<StoredColumn> columns, CsvDialect dialect, Queries queries) {
        this.source = source;
        this.columns = columns;
        this.queries = queries;
        casts = columns.stream()
                .map(column -> new TextCast(column.name(), column.type(), dialect))
                .toList();
    }

    @Override
    public int advance(int maxRows) {
        return source.advance(maxRows);
    }

    @Override
    public Vector read(int column, int[] rows, int count) {
        Vector vector = source.read(column, rows, count);
        if (columns.get(column).type().equals(Type.VARCHAR)) {
            return vector;
        }
        Vector.Bytes text = Vectors.plain(vector, count);
        TextCast cast = casts.get(column);
        long[] values = new long[count];
        boolean allUsual = true;
        for (int i = 0; i < count; i++) {
            values[i] = text.isNull(i) ? 0 : cast.usual(text.data(), text.offsets()[i], text.offsets()[i + 1]);
            allUsual &= values[i] != UsualValues.UNUSUAL;
        }
        boolean allNull = allUsual && text.offsets()[count] == text.offsets()[0];
        if (allNull) {
            return Vectors.nulls(columns.get(column).type(), count);
        }
        return allUsual ? new Vector.Longs(values, text.nulls()) : withUnusual(column, rows, text, values);
    }

    /** DuckDB converts each distinct unusual text once. */
    private Vector withUnusual(int column, int[] rows, Vector.Bytes text, long[] values) {
        Map<String, Integer> distinct = new LinkedHashMap<>();
        int[] positions = new int[values.length];
        Arrays.fill(positions, -1);
        for (int i = 0; i < values.length; i++) {
            if (values[i] == UsualValues.UNUSUAL) {
                positions[i] = distinct.computeIfAbsent(Vectors.text(text, i), _ -> distinct.size());
            }
        }
        List<String> texts = new ArrayList<>(distinct.keySet());
        Vector converted = Vectors.gatherOrNull(convert(column, texts), positions, values.length);
        for (int i = 0; i < values.length; i++) {
            if (positions[i] >= 0) {
                String value = texts.get(positions[i]);
                if (converted.isNull(i) || casts.get(column).wouldLose(value)) {
                    throw misfit(column, rows[i], value);
                }
                values[i] = converted instanceof Vector.Longs longs ? longs.values()[i] : 0;
            }
        }
        return converted instanceof Vector.Longs ? new Vector.Longs(values, text.nulls()) : converted;
    }

    private Vector convert(int column, List<String> texts) {
        String list = "from_json(" + Sql.literal(Json.TEXT.writeValueAsString(texts)) + ", '[\"VARCHAR\"]')";
        String sql = "SELECT " + casts.get(column).sql("v") + " FROM (SELECT unnest(" + list + ") AS v)";
        List<Batch> batches = new ArrayList<>();
        try (BatchStream result = queries.query(sql, List.of(columns.get(column).type()))) {
            for (Batch batch = result.next(); batch != null; batch = result.next()) {
                batches.add(batch);
            }
        }
        return Batches.concatenate(batches).vector(0);
    }

    private ReckonException misfit(int column, int row, String value) {
        String shown = value.length() > MAX_SHOWN_CHARACTERS ? value.substring(0, MAX_SHOWN_CHARACTERS) + "..." : value;
        return new ReckonException(
                DATA,
                "line " + source.lineOf(row) + ": '" + shown + "' does not fit the column "
                        + Sql.identifier(columns.get(column).name()) + " of type "
                        + columns.get(column).type() + "."
                        + casts.get(column).advice());
    }

    @Override
    public void close() {
        source.close();
    }
}
