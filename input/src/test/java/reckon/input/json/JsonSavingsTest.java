package reckon.input.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import reckon.input.InputFixture;
import reckon.plan.ReckonException;

/** Two records, as programs and people save them. Each saving gives exactly those, or is refused by the file's name. */
class JsonSavingsTest extends InputFixture {
    private static final String FIRST = "{\"id\":1,\"town\":\"K\u00f6ln\",\"fee\":1000.50}";
    private static final String SECOND = "{\"id\":2,\"town\":null,\"fee\":0.07}";
    private static final String PLAIN = FIRST + "\n" + SECOND + "\n";

    static Stream<Arguments> sound() throws IOException {
        return Stream.of(
                text("as Kafka's sinks write it", PLAIN),
                text("without the last line feed", PLAIN.strip()),
                text("by Notepad", "\ufeff" + PLAIN.replace("\n", "\r\n")),
                text("two such files joined", "\ufeff" + FIRST + "\r\n\ufeff" + SECOND + "\r\n"),
                text("with blank and indented lines", "\n\t" + FIRST + " \n\n  " + SECOND + "\n\n"),
                text("by Python", PLAIN.replace(":", ": ").replace(",", ", ").replace("\u00f6", "\\u00f6")),
                text("by Spark, without NULLs", PLAIN.replace("\"town\":null,", "")),
                text("through a double", PLAIN.replace("1000.50", "1000.5").replace("0.07", "7e-2")),
                text("with numbers in quotes", PLAIN.replaceAll(":([0-9.]+)", ":\"$1\"")),
                argumentSet("by PowerShell", "a.json", ("\ufeff" + PLAIN).getBytes(UTF_16LE)),
                argumentSet("in the other UTF-16", "a.json", PLAIN.getBytes(UTF_16)),
                argumentSet("packed in two members", "a.json.gz", packed(FIRST + "\n", SECOND + "\n")));
    }

    static Stream<Arguments> unsound() throws IOException {
        byte[] packed = packed(FIRST + "\n", SECOND + "\n");
        return Stream.of(
                text("without line feeds, as by Firehose", FIRST + SECOND),
                text("with spaces for line feeds", PLAIN.replace('\n', ' ')),
                text("with carriage returns alone", PLAIN.replace('\n', '\r')),
                text("with commas", FIRST + ",\n" + SECOND + "\n"),
                text("as an array", "[\n" + FIRST + ",\n" + SECOND + "\n]\n"),
                text("indented", PLAIN.replace("{", "{\n  ").replace(",", ",\n  ")),
                text("as a text sequence", PLAIN.replace("{", "\u001e{")),
                text("as Python prints it", PLAIN.replace('"', '\'').replace("null", "None")),
                text("through a spreadsheet", PLAIN.replace("\"", "\"\"").replaceAll("(?m)^.+$", "\"$0\"")),
                text("with a decimal comma", PLAIN.replace("1000.50", "1000,50")),
                text("with a decimal comma in quotes", PLAIN.replace("1000.50", "\"1.000,50\"")),
                text("after the key of its message", "7\t" + FIRST + "\n8\t" + SECOND + "\n"),
                text("cut short", PLAIN.substring(0, PLAIN.length() - 3)),
                text("with zeros for its end", FIRST + "\n" + "\0".repeat(SECOND.length())),
                argumentSet("in UTF-16 without its mark", "a.json", PLAIN.getBytes(UTF_16LE)),
                argumentSet("in Latin-1", "a.json", PLAIN.getBytes(ISO_8859_1)),
                argumentSet("packed and cut short", "a.json.gz", Arrays.copyOf(packed, packed.length - 20)));
    }

    @ParameterizedTest
    @MethodSource("sound")
    void itGivesTheSameRows(String name, byte[] bytes) throws IOException {
        assertThat(rowsOf(name, bytes)).containsExactly("1, K\u00f6ln, 100050", "2, NULL, 7");
    }

    @ParameterizedTest
    @MethodSource("unsound")
    void itIsRefused(String name, byte[] bytes) {
        assertThatThrownBy(() -> rowsOf(name, bytes))
                .isInstanceOf(ReckonException.class)
                .hasMessageContaining(name);
    }

    /** With the fee in cents. */
    private List<String> rowsOf(String name, byte[] bytes) throws IOException {
        input.write(name, bytes);
        return input.scan(input.pin(name, "columns", "{id: 'INT', town: 'VARCHAR', fee: 'DECIMAL(9,2)'}"));
    }

    private static Arguments text(String how, String text) {
        return argumentSet(how, "a.json", text.getBytes(UTF_8));
    }

    private static byte[] packed(String... members) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        for (String member : members) {
            try (GZIPOutputStream out = new GZIPOutputStream(bytes)) {
                out.write(member.getBytes(UTF_8));
            }
        }
        return bytes.toByteArray();
    }
}
