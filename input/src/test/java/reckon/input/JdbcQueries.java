package reckon.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Path;
import java.sql.Array;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Queries;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.plan.ReckonException;
import reckon.plan.Type;
import reckon.sql.Sql;
import reckon.sql.database.Databases;

/** DuckDB's results as vectors, through JDBC and so through none of the code under test. */
public final class JdbcQueries implements Queries, AutoCloseable {
    final List<String> asked = new ArrayList<>();
    private final Connection connection;

    /** As in a task, no filter reaches a reader. */
    JdbcQueries(List<Path> folders) throws SQLException {
        connection = Databases.open(new Databases.Settings(1, 0, null, "UTC", folders, "filter_pushdown"));
    }

    @Override
    public BatchStream query(String sql, List<Type> types) {
        asked.add(sql);
        List<Integer> positions = IntStream.range(0, types.size()).boxed().toList();
        String select =
                "SELECT " + Sql.commas(positions, i -> stored("#" + (i + 1), types.get(i))) + " FROM (" + sql + ")";
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(select)) {
            List<List<Object>> columns =
                    types.stream().<List<Object>>map(_ -> new ArrayList<>()).toList();
            while (result.next()) {
                for (int i : positions) {
                    boolean blob = types.get(i).equals(Type.BLOB);
                    columns.get(i).add(blob ? result.getBytes(i + 1) : result.getObject(i + 1));
                }
            }
            List<Vector> vectors = new ArrayList<>();
            for (int i : positions) {
                vectors.add(vector(columns.get(i), types.get(i)));
            }
            int rows = columns.getFirst().size();
            return Batches.stream(rows == 0 ? List.of() : List.of(new Batch(rows, vectors)));
        } catch (SQLException e) {
            throw new ReckonException(ReckonException.Kind.DATA, e.getMessage(), e);
        }
    }

    private static String stored(String column, Type type) {
        return switch (type.kind()) {
            case BOOLEAN -> column + "::INTEGER";
            case DATE -> column + " - DATE '1970-01-01'";
            case TIMESTAMP, TIMESTAMPTZ, TIME -> "epoch_us(" + column + ")";
            case TIMESTAMP_MS -> "epoch_ms(" + column + ")";
            case TIMESTAMP_NS -> "epoch_ns(" + column + ")";
            default -> column;
        };
    }

    private static Vector vector(List<Object> values, Type type) throws SQLException {
        int rows = values.size();
        boolean[] nulls = new boolean[rows];
        long[] low = new long[rows];
        long[] high = new long[rows];
        int[] offsets = new int[rows + 1];
        ByteArrayOutputStream data = new ByteArrayOutputStream();
        List<Object> elements = new ArrayList<>();
        for (int row = 0; row < rows; row++) {
            switch (values.get(row)) {
                case null -> nulls[row] = true;
                case String text -> data.writeBytes(text.getBytes(UTF_8));
                case byte[] bytes -> data.writeBytes(bytes);
                case Array list -> elements.addAll(Arrays.asList((Object[]) list.getArray()));
                case Number number
                when type.isFloatingPoint() -> low[row] = Double.doubleToRawLongBits(number.doubleValue());
                case UUID id -> {
                    low[row] = id.getLeastSignificantBits();
                    high[row] = id.getMostSignificantBits() ^ Long.MIN_VALUE;
                }
                case Object number -> {
                    BigInteger unscaled = new BigDecimal(number.toString())
                            .setScale(type.scale())
                            .unscaledValue();
                    low[row] = unscaled.longValue();
                    high[row] = unscaled.shiftRight(Long.SIZE).longValue();
                }
            }
            offsets[row + 1] = data.size() + elements.size();
        }
        return switch (type.kind()) {
            case VARCHAR, BLOB -> new Vector.Bytes(data.toByteArray(), offsets, nulls);
            case LIST ->
                new Vector.Lists(offsets, vector(elements, type.children().getFirst()), nulls);
            default -> Vectors.isWide(type) ? new Vector.Wides(low, high, nulls) : new Vector.Longs(low, nulls);
        };
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
