package reckon.input.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reckon.input.csv.CsvDialect.Rules;
import reckon.input.lines.TextBuffer;
import reckon.input.lines.TextFile;
import reckon.input.text.Spelling;

/** Whatever the bytes and wherever they lie among the masks, the quick way finds what the plain one does. */
class FieldEndsTest {
    private static final List<String> ODDITIES =
            List.of("\"", "\"\"", "'", "\\", "\\\"", " ", "\t", "\r", "\n", "\r\n", "\0", "#", ",", "|", "ö", "¬", "¢");

    @Test
    void agreesWithTheSplitter() {
        int goodLines = 0;
        for (int seed = 0; seed < 6000; seed++) {
            Random random = new Random(seed * 0x9E3779B97F4A7C15L);
            int quote = pick(random, List.of('"', '"', '"', '\'', (char) Syntax.NONE));
            Syntax syntax = new Syntax(
                    pick(random, List.of(",", ",", ";", "\t", " ", "||", "¬")),
                    quote,
                    random.nextInt(5) == 0 ? pick(random, List.of('\\', '\\', ',', '#')) : quote,
                    random.nextInt(5) == 0 ? pick(random, List.of('#', '#', '\'', ';')) : Syntax.NONE,
                    random.nextInt(5) == 0 ? 100 : 1 << 20,
                    random.nextInt(10) == 0,
                    false);
            byte[] bytes = text(random, syntax, seed % 100 == 0 ? 400 : 12).getBytes(UTF_8);
            TextBuffer text = new TextBuffer(new TextFile.Head(bytes, random.nextBoolean() ? 1 : 0.5), 0);
            // What an earlier text left in the buffer must not count.
            text.filled -= text.isLast() ? 0 : random.nextInt(Math.min(80, bytes.length));
            goodLines += compare(syntax, text, seed);
        }
        assertThat(goodLines).isGreaterThan(50_000);
    }

    @Test
    void locatesColumnsInAnyOrderAndAnyRows() {
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed * 0x9E3779B97F4A7C15L);
            int columns = 1 + random.nextInt(90);
            Syntax syntax = new Syntax(pick(random, List.of(",", "||")), '"', '"', Syntax.NONE, 1 << 20, false, false);
            List<List<String>> rows = IntStream.range(0, 40)
                    .mapToObj(row -> IntStream.range(0, random.nextInt(4) == 0 ? 1 + random.nextInt(columns) : columns)
                            .mapToObj(column -> row + "x".repeat(random.nextInt(1 << random.nextInt(8))) + column)
                            .toList())
                    .toList();
            String text = rows.stream()
                    .map(row -> String.join(syntax.delimiter(), row) + "\n")
                    .collect(Collectors.joining());
            CsvColumn column = new CsvColumn("c", null, false, false, Spelling.PLAIN);
            Rules padded = new Rules("utf-8", List.of(""), true, true, CsvDialect.Rejects.FAIL, null, false, List.of());
            Records records = new Records(
                    new CsvDialect(syntax, "", false, false, null, 0, Collections.nCopies(columns, column), padded),
                    new TextBuffer(new TextFile.Head(text.getBytes(UTF_8), 1), 0),
                    bad -> fail(bad.cause()));
            for (int first = 0; records.advance(columns * (1 + random.nextInt(30))); first += records.rows()) {
                int[] wanted = IntStream.range(0, records.rows()).toArray();
                for (int call = 0; call < 8; call++) {
                    int position = random.nextInt(columns);
                    wanted = Arrays.stream(wanted)
                            .filter(_ -> random.nextInt(30) > 0)
                            .toArray();
                    records.locate(wanted, wanted.length, position);
                    for (int i = 0; i < wanted.length; i++) {
                        List<String> row = rows.get(first + wanted[i]);
                        String expected = position < row.size() ? row.get(position) : "null";
                        assertThat(String.valueOf(records.located(i, false))).isEqualTo(expected);
                        assertThat(String.valueOf(records.field(wanted[i], position, false)))
                                .isEqualTo(expected);
                    }
                }
            }
        }
    }

    private static int compare(Syntax syntax, TextBuffer text, int seed) {
        Splitter plain = new Splitter(syntax);
        FieldEnds quick = new FieldEnds(syntax, text);
        quick.search();
        List<Runnable> fieldChecks = new ArrayList<>();
        for (int next = 0; next != Splitter.INCOMPLETE && next < text.filled; ) {
            int from = next;
            next = plain.split(text.bytes, from, text.filled, text.isLast());
            assertThat(quick.split(from)).as("seed %d", seed).isEqualTo(next);
            assertThat(quick.fault()).as("seed %d", seed).isEqualTo(plain.fault());
            if (plain.fault() == null && next != Splitter.INCOMPLETE) {
                int[] found = new int[quick.fields()];
                int[] expected =
                        IntStream.range(0, plain.fields()).map(plain::end).toArray();
                // Fields are asked for after all lines have been split.
                fieldChecks.add(() -> {
                    Arrays.setAll(found, field -> quick.end(from, field));
                    assertThat(found).as("seed %d", seed).isEqualTo(expected);
                });
            }
        }
        fieldChecks.forEach(Runnable::run);
        return fieldChecks.size();
    }

    private static String text(Random random, Syntax syntax, int lines) {
        String quote = syntax.quote() == Syntax.NONE ? "\"" : Character.toString(syntax.quote());
        int longest = pick(random, List.of(2, 10, 150));
        int rarity = pick(random, List.of(5, 50, 500));
        StringBuilder text = new StringBuilder();
        for (int line = 0; line < lines; line++) {
            for (int fields = 1 + random.nextInt(12); fields > 0; fields--) {
                String around = random.nextInt(4) == 0 ? quote : "";
                text.append(around);
                for (int parts = random.nextInt(4); parts > 0; parts--) {
                    text.append("x".repeat(random.nextInt(longest)));
                    text.append(
                            around.isEmpty() ? "" : pick(random, List.of("", syntax.delimiter(), quote + quote, "\n")));
                }
                text.append(around)
                        .append(
                                fields > 1
                                        ? syntax.delimiter()
                                        : pick(random, List.of("\n", "\r\n", syntax.carriageReturns() ? "\r" : "\n")));
                if (random.nextInt(rarity) == 0) {
                    text.insert(Math.max(0, text.length() - random.nextInt(6)), pick(random, ODDITIES));
                }
            }
        }
        return text.toString();
    }

    private static <T> T pick(Random random, List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
