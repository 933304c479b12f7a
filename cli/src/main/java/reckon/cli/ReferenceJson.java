package reckon.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.ZstdInputStream;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.slf4j.LoggerFactory;
import reckon.input.format.FolderKeys;
import reckon.input.format.Layout;
import reckon.input.format.Pin;
import reckon.plan.Column;
import reckon.plan.Json;
import reckon.plan.Lists;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Type;
import reckon.sql.Sql;
import reckon.sql.database.Databases;
import reckon.sql.database.Types;
import reckon.task.SourceCopy;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Reads JSON lines without Reckon's reader. Jackson parses them and DuckDB converts the values. Those reach it as strings, since it
 * would take a number with a fraction through a DOUBLE.
 */
final class ReferenceJson {
    /** They choose other rows or spellings than DuckDB's casts know. */
    private static final Set<String> BEYOND_DUCKDB = Set.of("store_rejects", "dateformat", "timestampformat");

    /** DuckDB's cast ignores it. */
    private static final Pattern HALF_OF_A_DAY = Pattern.compile("(?i)\\d ?[ap]m");

    private ReferenceJson() {}

    static boolean reads(Source source) {
        return source.spec() instanceof SourceSpec.Files
                && source.spec().format().function().equals("read_json")
                && source.spec().options().keySet().stream().noneMatch(BEYOND_DUCKDB::contains);
    }

    /** Writes a sound file's rows as {@link SourceCopy} does, unless it has a spelling that these two do not know. */
    static void replaceCopy(Path file, Pin pin, List<Column> columns, String timeZone, Path copy) {
        List<Layout.Field> fields = pin.layout().fields();
        Type record = Types.struct(Lists.map(fields, Layout.Field::name), Lists.map(fields, Layout.Field::type));
        Path quoted = copy.resolveSibling(copy.getFileName() + ".json");
        String select = Sql.commas(
                columns,
                column -> "CAST(CAST(%s AS %s) AS %s) AS c%d"
                        .formatted(
                                Objects.requireNonNullElse(
                                        pin.constantOf(column.name(), column.type()), storedOrOfFolder(column, pin)),
                                column.type().sql(),
                                SourceCopy.storedAs(column.type()).sql(),
                                column.id()));
        String declared = Sql.commas(
                fields,
                field -> Sql.literal(field.name()) + ": "
                        + Sql.literal(asTexts(field.type()).sql()));
        try (Connection connection = Databases.open(
                        new Databases.Settings(1, 0, null, timeZone, List.of(copy.resolveSibling("")), ""));
                Statement statement = connection.createStatement()) {
            quote(file, record, quoted);
            statement.execute("COPY (SELECT " + select + " FROM read_json(" + Sql.literal(Sql.glob(quoted.toString()))
                    + ", format = 'newline_delimited', records = true, hive_partitioning = false, columns = {"
                    + declared
                    + "})) TO " + Sql.literal(copy.toString()) + " (FORMAT parquet, USE_TMP_FILE true)");
            Files.delete(quoted);
        } catch (IOException | SQLException | JacksonException e) {
            LoggerFactory.getLogger(ReferenceJson.class)
                    .warn("{} is read by Reckon's own reader: {}", pin.file().path(), e.getMessage());
        }
    }

    private static String storedOrOfFolder(Column column, Pin pin) {
        String stored = Sql.identifier(column.name());
        String spelled = pin.folderKeys().get(Layout.keyOf(column.name()));
        return spelled == null
                ? stored
                : "coalesce(CAST(%s AS %s), %s)"
                        .formatted(
                                stored,
                                column.type().sql(),
                                FolderKeys.valueOf(pin.file().path(), column.name(), spelled, column.type()));
    }

    private static Type asTexts(Type type) {
        return type.children().isEmpty()
                ? Type.VARCHAR
                : Types.withChildren(type, Lists.map(type.children(), ReferenceJson::asTexts));
    }

    private static void quote(Path file, Type record, Path target) throws IOException {
        try (InputStream stored = new BufferedInputStream(Files.newInputStream(file));
                BufferedReader lines = new BufferedReader(new InputStreamReader(unpacked(stored), UTF_8.newDecoder()));
                JsonGenerator out = Json.TEXT
                        .writer()
                        .withRootValueSeparator("\n")
                        .createGenerator(Files.newOutputStream(target))) {
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                String text = line.startsWith("\ufeff") ? line.substring(1) : line;
                try (JsonParser in = Json.TEXT.createParser(text.toCharArray())) {
                    if (in.nextToken() != null) {
                        copy(text, in, record, out);
                    }
                }
            }
        }
    }

    private static InputStream unpacked(InputStream stored) throws IOException {
        stored.mark(1);
        int first = stored.read();
        stored.reset();
        return first == 0x1f ? new GZIPInputStream(stored) : first == 0x28 ? new ZstdInputStream(stored) : stored;
    }

    private static void copy(String line, JsonParser in, Type type, JsonGenerator out) throws IOException {
        if (in.hasToken(JsonToken.VALUE_NULL)) {
            out.writeNull();
        } else if (type.children().isEmpty()) {
            out.writeString(textOf(line, in, type));
        } else if (in.hasToken(JsonToken.START_ARRAY)) {
            out.writeStartArray();
            while (in.nextToken() != JsonToken.END_ARRAY) {
                copy(line, in, type.children().getFirst(), out);
            }
            out.writeEndArray();
        } else {
            copyObject(line, in, type, out);
        }
    }

    private static void copyObject(String line, JsonParser in, Type type, JsonGenerator out) throws IOException {
        boolean isMap = type.kind() == Type.Kind.MAP;
        List<String> names = isMap ? List.of() : Types.fieldNames(type);
        List<String> keys = Lists.map(names, Layout::keyOf);
        out.writeStartObject();
        for (String key = in.nextName(); key != null; key = in.nextName()) {
            int place = isMap ? 1 : keys.indexOf(Layout.keyOf(key));
            in.nextToken();
            if (place < 0) {
                in.skipChildren();
            } else {
                out.writeName(isMap ? key : names.get(place));
                copy(line, in, type.children().get(place), out);
            }
        }
        out.writeEndObject();
    }

    private static String textOf(String line, JsonParser in, Type type) throws IOException {
        int start = (int) in.currentTokenLocation().getCharOffset();
        if (in.currentToken().isStructStart()) {
            return line.substring(
                    start, (int) in.skipChildren().currentLocation().getCharOffset());
        }
        String text = in.getString();
        if (type.kind().name().startsWith("TIME") && HALF_OF_A_DAY.matcher(text).find()) {
            throw new IOException("DuckDB would misread " + text);
        }
        return in.hasToken(JsonToken.VALUE_STRING) && type.sql().equals("JSON")
                ? line.substring(start, (int) in.currentLocation().getCharOffset())
                : text;
    }
}
