package reckon.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import reckon.input.format.Pin;
import reckon.input.pin.Pins;
import reckon.plan.Source;
import reckon.sql.Sql;

/** Random CSV files of one table, each in a spelling of its own, with the options that they need and their true rows. */
final class RandomCsv {
    private static final List<String> DELIMITERS = List.of(",", ",", ";", "\t", "|");
    private static final List<String> TEXTS = List.of(
            "",
            "",
            "",
            "x",
            "Köln",
            "two words",
            "p,q",
            "p;q",
            "p|q",
            "p\tq",
            "5\" nail",
            "\"",
            "it's",
            "#7",
            "x\ny",
            "\n1,2\n",
            "x\r\ny",
            "\",\n",
            "c:\\",
            "note");

    final List<String> options = new ArrayList<>();
    final List<String> rows = new ArrayList<>();
    final List<String> texts = new ArrayList<>();

    private final Random random;
    private final List<String> names;
    private final List<String> numeric = new ArrayList<>();
    private final boolean header;
    private final boolean comments;
    private final int skip;
    private final String usualDelimiter;

    private final boolean doubtful;

    /** @param doubtful whether a title may have no blank line below it, and a file neither header nor record */
    RandomCsv(long seed, boolean doubtful) {
        this.doubtful = doubtful;
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        names = List.of("id", "note", "kg", "city").subList(0, 2 + random.nextInt(3));
        names.stream().filter(_ -> oneIn(3)).forEach(numeric::add);
        header = !oneIn(3);
        usualDelimiter = pick(DELIMITERS);
        if (!header || oneIn(2)) {
            String types = Sql.commas(names, name -> name + (numeric.contains(name) ? ": 'INT'" : ": 'TEXT'"));
            Collections.addAll(options, "columns", "{" + types + "}");
        } else if (oneIn(4)) {
            Collections.addAll(options, "all_varchar", "true");
        }
        comments = sometimes("comment", "'#'");
        int lines = 1 + random.nextInt(2);
        skip = sometimes("skip", Integer.toString(lines)) ? lines : 0;
        sometimes("header", Boolean.toString(header));
        sometimes("strict_mode", "true");
    }

    /** Writes the files and reads them back, cut into small pieces where they can be. */
    List<String> readBy(Input input, String folder) throws IOException {
        for (int file = pick(List.of(1, 1, 2, 11)); file > 0; file--) {
            texts.add(file());
            String text = texts.getLast();
            String path = "%s/%02d.csv".formatted(folder, texts.size());
            boolean compressed = oneIn(6);
            input.write(compressed ? path + ".gz" : path, compressed ? gzip(text) : text.getBytes(UTF_8));
        }
        Source source = input.pin(folder + "/*.csv*", options.toArray(String[]::new));
        Pins pins = new Pins(source);
        List<Source.PinnedFile> files = IntStream.range(0, texts.size())
                .mapToObj(pins::get)
                .map(this::cut)
                .toList();
        Source cut = new Source(source.spec(), source.fields(), files, source.pinning());
        assertThat(cut.fields()).extracting(Source.Field::name).containsExactlyInAnyOrderElementsOf(names);
        return input.scan(
                cut,
                Input.pieces(cut),
                names.stream().map(name -> Input.columns(cut, name).getFirst()).toList(),
                List.of());
    }

    private Source.PinnedFile cut(Pin pin) {
        Source.PinnedFile file = pin.file();
        boolean whole = file.path().endsWith(".gz") || comments;
        int pieces = whole ? 1 : 1 + random.nextInt(6);
        return new Source.PinnedFile(file.path(), file.bytes(), file.fingerprint(), file.rows(), pieces, List.of());
    }

    private String file() {
        String delimiter = header && oneIn(2) ? pick(DELIMITERS) : usualDelimiter;
        List<String> order = new ArrayList<>(names);
        List<String> lines = new ArrayList<>();
        for (int line = 0; line < skip; line++) {
            lines.add(pick(List.of("Depot 7", "", "made,by,hand", "Depot 7" + delimiter)));
        }
        if (header && skip == 0 && !options.contains("header") && oneIn(4)) {
            String padding = oneIn(2) || (names.size() == 2 && !options.contains("columns"))
                    ? ""
                    : delimiter.repeat(names.size() - 1);
            lines.add("Depot 7" + padding);
            // Without declared names, only a blank line shows that it is no header.
            lines.addAll(Collections.nCopies(doubtful || options.contains("columns") ? random.nextInt(2) : 1, padding));
        }
        addNoise(lines);
        if (header) {
            Collections.shuffle(order, random);
            lines.add(line(order, delimiter));
        }
        for (int record = pick(List.of(header || doubtful ? 0 : 4, 1, 2, 3, 12)); record > 0; record--) {
            List<String> values = names.stream().map(this::value).toList();
            if (!values.stream().allMatch(String::isEmpty)) {
                rows.add(Sql.commas(values, value -> value.isEmpty() ? "NULL" : value));
            }
            lines.add(line(
                    order.stream().map(name -> values.get(names.indexOf(name))).toList(), delimiter));
            addNoise(lines);
        }
        String end = oneIn(3) ? "\r\n" : "\n";
        return (oneIn(6) ? "\ufeff" : "") + String.join(end, lines) + (oneIn(5) ? "" : end);
    }

    private void addNoise(List<String> lines) {
        if (oneIn(8)) {
            lines.add(comments ? pick(List.of("", "# checked", "# by a, b")) : "");
        }
    }

    private String value(String name) {
        return !numeric.contains(name) ? pick(TEXTS) : oneIn(5) ? "" : Integer.toString(2 + random.nextInt(99));
    }

    private String line(List<String> values, String delimiter) {
        // Without a header, nothing else would tell which is the delimiter.
        String special = "\"\r\n" + (header ? delimiter : ",;|\t") + (comments ? "#" : "");
        return values.stream()
                .map(value -> oneIn(10) || value.chars().anyMatch(c -> special.indexOf(c) >= 0)
                        ? '"' + value.replace("\"", "\"\"") + '"'
                        : value)
                .collect(Collectors.joining(delimiter));
    }

    private boolean sometimes(String option, String value) {
        return oneIn(5) && Collections.addAll(options, option, value);
    }

    private boolean oneIn(int count) {
        return random.nextInt(count) == 0;
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    static byte[] gzip(String text) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(bytes)) {
            out.write(text.getBytes(UTF_8));
        }
        return bytes.toByteArray();
    }
}
