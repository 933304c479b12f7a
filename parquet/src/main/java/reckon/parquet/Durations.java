package reckon.parquet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;
import org.jspecify.annotations.Nullable;

/** Parquet has no durations. Arrow, pandas and Polars store a bare number, and its unit in a schema of their own. */
public final class Durations {
    /** In Thrift, with the start of its value. Searching for it spares the parsing of all row groups, which come first. */
    private static final String KEY = "\fARROW:schema\u0018";

    private static final List<String> UNITS = List.of("seconds", "milliseconds", "microseconds", "nanoseconds");

    /** How pandas describes a period, which is also a bare number. */
    private static final Pattern PERIOD = Pattern.compile("\\{\"freq\": \"([-\\w]+)\"}");

    /** A mark and a length. */
    private static final int BEFORE_MESSAGE_BYTES = 8;

    private static final int MOST_KEPT_BYTES = 1 << 20;

    private record Known(byte[] schema, Map<String, String> units) {}

    /** The files of a source nearly always have the same. */
    private static volatile @Nullable Known last;

    private int fieldsLeft = 2 * SchemaParser.MAX_ELEMENTS;

    private Durations() {}

    /** By name, the units in each column that has a duration. */
    public static Map<String, String> unitsIn(byte[] footer) {
        int key = new String(footer, ISO_8859_1).indexOf(KEY);
        if (key < 0) {
            return Map.of();
        }
        try {
            Thrift value = new Thrift(footer, footer.length);
            value.position = key + KEY.length();
            byte[] schema = value.binary();
            Known known = last;
            if (known == null || !Arrays.equals(known.schema(), schema)) {
                ByteBuffer message = ByteBuffer.wrap(Base64.getDecoder().decode(schema));
                message.position(message.getInt() == -1 ? BEFORE_MESSAGE_BYTES : 0);
                known = new Known(schema, Map.copyOf(new Durations().of((Schema)
                                Message.getRootAsMessage(message).header(new Schema()))));
                last = schema.length <= MOST_KEPT_BYTES ? known : null;
            }
            return known.units();
        } catch (RuntimeException e) {
            throw new MalformedParquetException("the Arrow schema in its footer is damaged", e);
        }
    }

    private Map<String, String> of(Schema schema) {
        Map<String, String> units = new HashMap<>();
        for (int i = 0; i < schema.fieldsLength(); i++) {
            Field column = schema.fields(i);
            String own = unitsIn(column, 0).distinct().sorted().collect(Collectors.joining(" and "));
            if (!own.isEmpty()) {
                units.put(column.name(), own);
            }
        }
        return units;
    }

    private Stream<String> unitsIn(Field field, int depth) {
        if (fieldsLeft-- < 0 || depth > SchemaParser.MAX_DEPTH) {
            throw new IllegalArgumentException("it has more fields than a file may have");
        }
        for (int i = 0; i < field.customMetadataLength(); i++) {
            Matcher period =
                    PERIOD.matcher(String.valueOf(field.customMetadata(i).value()));
            if (period.matches()) {
                return Stream.of("periods of " + period.group(1));
            }
        }
        return field.typeType() == Type.Duration
                ? Stream.of(UNITS.get(((Duration) field.type(new Duration())).unit()))
                : IntStream.range(0, field.childrenLength())
                        .boxed()
                        .flatMap(i -> unitsIn(field.children(i), depth + 1)
                                .map(unit -> field.typeType() == Type.Struct_
                                        ? unit + " for "
                                                + field.children(i).name().toLowerCase(Locale.ROOT)
                                        : unit));
    }
}
