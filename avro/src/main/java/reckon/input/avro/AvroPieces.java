package reckon.input.avro;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import reckon.columns.Queries;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.input.format.FileRows;
import reckon.input.format.Layout;
import reckon.input.format.NoRows;
import reckon.input.format.PieceTest;
import reckon.input.format.Pieces;
import reckon.input.format.Pin;
import reckon.input.format.Sampler;
import reckon.input.format.StoredColumn;
import reckon.input.store.OpenFile;
import reckon.parquet.ByteRange;
import reckon.parquet.Workspace;
import reckon.plan.Json;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Split;
import reckon.plan.Type;

/** The pieces of a pinned file: ranges of its bytes, each with the blocks whose leading markers start in it. */
record AvroPieces(Pin pin, OpenFile file) implements Pieces {
    @Override
    public FileRows rows(Split split, List<StoredColumn> wanted, PieceTest test, Workspace workspace, Queries queries) {
        return pin.file().rows() == 0
                ? new NoRows()
                : new AvroRows(new Container(file, rangeOf(split.firstPiece(), split.endPiece()), true), wanted);
    }

    private ByteRange rangeOf(int first, int end) {
        int pieces = pin.file().pieces();
        return new ByteRange(file.size() * first / pieces, file.size() * end / pieces);
    }

    /** A sample serves only estimates, so nested values and those that cannot be read are NULL in it. */
    @Override
    public String firstRows(int piece, int rows, List<Integer> wanted, Path spare) {
        List<Layout.Field> fields = pin.layout().fields();
        List<AvroTypes.Column> own = AvroTypes.columnsOf(new Container(file, rangeOf(0, 1), false).schema());
        List<StoredColumn> columns = Lists.map(
                Lists.filter(
                        wanted,
                        position -> AvroTypes.of(own.get(position).schema())
                                .filter(type -> type.children().isEmpty())
                                .isPresent()),
                position -> new StoredColumn(
                        position, "c" + position, fields.get(position).type()));
        StringBuilder lines = new StringBuilder();
        Container blocks = new Container(file, rangeOf(piece, piece + 1), false);
        try (AvroRows window = new AvroRows(blocks, columns)) {
            int[] all = IntStream.range(0, blocks.startsSmall() ? window.advance(rows) : 0)
                    .toArray();
            for (int row : all) {
                Map<String, @Nullable String> texts = new HashMap<>(Map.of("_", ""));
                for (int i = 0; i < columns.size(); i++) {
                    texts.put(
                            columns.get(i).name(),
                            textOf(
                                    window.read(i, all, all.length),
                                    row,
                                    columns.get(i).type()));
                }
                lines.append(Json.TEXT.writeValueAsString(texts)).append('\n');
            }
        } catch (ReckonException e) {
            if (e.kind() != ReckonException.Kind.DATA && e.kind() != ReckonException.Kind.MEMORY) {
                throw e;
            }
            LoggerFactory.getLogger(AvroPieces.class)
                    .debug("No sample of {}", pin.file().path(), e);
        }
        return Sampler.tableOfJson(
                lines.toString().getBytes(UTF_8), Collections.nCopies(fields.size(), Type.VARCHAR), spare);
    }

    private static @Nullable String textOf(Vector values, int row, Type type) {
        if (values.isNull(row) || type.kind() == Type.Kind.BLOB) {
            return null;
        }
        if (values instanceof Vector.Wides wides) {
            BigInteger unscaled = BigInteger.valueOf(wides.high()[row])
                    .shiftLeft(Long.SIZE)
                    .add(new BigInteger(Long.toUnsignedString(wides.low()[row])));
            return new BigDecimal(unscaled, type.scale()).toPlainString();
        }
        if (!(values instanceof Vector.Longs longs)) {
            return Vectors.text(values, row);
        }
        long value = longs.values()[row];
        return switch (type.kind()) {
            case FLOAT, DOUBLE -> Double.toString(Double.longBitsToDouble(value));
            case DATE -> LocalDate.ofEpochDay(value).toString();
            case TIMESTAMP, TIMESTAMPTZ ->
                Instant.EPOCH.plus(value, ChronoUnit.MICROS).toString();
            case TIMESTAMP_NS -> Instant.EPOCH.plusNanos(value).toString();
            default -> BigDecimal.valueOf(value, type.scale()).toPlainString();
        };
    }
}
