package reckon.input.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reckon.plan.ReckonException.Kind.DATA;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import reckon.input.lines.TextBuffer;
import reckon.input.lines.TextFile;
import reckon.plan.ReckonException;
import reckon.sql.Sql;

/** Reads the first lines of a file, before its delimiter and columns are known. */
final class FirstLines {
    private static final int LINES_BELOW = 20;

    /**
     * @param next where the following line starts
     * @param fault why it is no record
     */
    record Line(
            int start,
            int next,
            Syntax syntax,
            List<String> fields,
            @Nullable String fault) {}

    private final CsvOptions options;
    private final TextBuffer text;
    private final TextFile.Head head;
    private final int length;
    private final Syntax plain;

    FirstLines(TextFile.Head head, CsvOptions options) {
        this.options = options;
        this.head = head;
        text = new TextBuffer(head, 0);
        length = head.text().length;
        // Quoted line feeds may stand in a file whose lines end in carriage returns.
        int end = 0;
        for (boolean quoted = false;
                end < length && (quoted || (text.bytes[end] != '\r' && text.bytes[end] != '\n'));
                end++) {
            quoted ^= text.bytes[end] == options.syntax().quote();
        }
        while (end < length && text.bytes[end] == '\r') {
            end++;
        }
        boolean returns = end > 0 && text.bytes[end - 1] == '\r' && text.bytes[end] != '\n';
        // In a file of one column, a decimal comma must not part two fields.
        String delimiter = options.delimiters()
                .get(options.spelling().point() == ',' && options.delimiters().size() > 1 ? 1 : 0);
        plain = options.syntax().with(delimiter, returns, false);
    }

    /** Where a line starts, counted from 0 and without comments. Beyond the text, its end. */
    int startOf(int line) {
        int at = TextFile.isMarked(text.bytes, 0) ? TextFile.MARK_BYTES : 0;
        for (int passed = 0; passed < line && at < text.filled; at = nextLine(at)) {
            passed += text.bytes[at] == plain.comment() ? 0 : 1;
        }
        return at;
    }

    private int nextLine(int from) {
        int next = Splitter.nextLine(text.bytes, from, text.filled, plain);
        return next == Splitter.INCOMPLETE ? text.filled : next;
    }

    /** The first line from here on with more than spaces and delimiters, split by the delimiter that it has. */
    Optional<Line> from(int offset) {
        String blank = " \t\r\n" + String.join("", options.delimiters());
        int start = offset;
        while (start < text.filled
                && (text.bytes[start] == plain.comment()
                        || textOf(start, nextLine(start)).chars().allMatch(letter -> blank.indexOf(letter) >= 0))) {
            start = nextLine(start);
        }
        List<Line> readings = new ArrayList<>();
        for (String delimiter : options.delimiters()) {
            split(start, plain.with(delimiter, plain.carriageReturns(), false))
                    .filter(line -> line.fields.size() > 1)
                    .ifPresent(readings::add);
        }
        return readings.isEmpty() ? split(start, plain) : Optional.of(best(readings));
    }

    /** Where several delimiters part the line, what else is known must leave one. */
    private Line best(List<Line> readings) {
        ColumnNames names = options.names();
        long known = readings.stream()
                .mapToLong(line -> names.known(line.fields))
                .max()
                .orElse(0);
        List<Predicate<Line>> tests = List.of(
                line -> names.known(line.fields) == known,
                line -> below(line).stream().allMatch(other -> other.fields.size() == line.fields.size()),
                line -> line.fields.size() == names.given().size(),
                line -> line.syntax.delimiter().charAt(0) != options.spelling().point());
        List<Line> left = readings;
        for (Predicate<Line> test : tests) {
            List<Line> passing =
                    left.size() == 1 ? left : left.stream().filter(test).toList();
            left = passing.isEmpty() ? left : passing;
        }
        if (left.size() > 1) {
            List<String> delimiters = left.stream()
                    .map(line -> Sql.literal(line.syntax.delimiter()))
                    .toList();
            throw failure(left.getFirst(), "can be parted at " + String.join(" or at ", delimiters) + ". Give delim");
        }
        return left.getFirst();
    }

    /** Some of the following lines that are not blank, split in the same way. */
    List<Line> below(Line line) {
        List<Line> lines = new ArrayList<>();
        Optional<Line> next = split(line.next, line.syntax);
        for (int count = 0; count < LINES_BELOW && next.isPresent(); count++) {
            next.filter(other -> other.fault != null || !other.fields.stream().allMatch(String::isBlank))
                    .ifPresent(lines::add);
            next = split(next.get().next, line.syntax);
        }
        return lines;
    }

    Optional<Line> split(int start, Syntax syntax) {
        Splitter splitter = new Splitter(syntax);
        int next = start >= text.filled
                ? Splitter.INCOMPLETE
                : splitter.split(text.bytes, start, text.filled, text.isLast());
        if (splitter.fault() != null) {
            return Optional.of(new Line(start, nextLine(start), syntax, List.of(), splitter.fault()));
        }
        if (next == Splitter.INCOMPLETE) {
            return Optional.empty();
        }
        return Optional.of(new Line(start, next, syntax, splitter.texts(text.bytes), null));
    }

    /** The line as it stands, with its line break if it has one. */
    String textOf(Line line) {
        return textOf(line.start, line.next);
    }

    private String textOf(int from, int to) {
        return new String(text.bytes, from, Math.max(0, Math.min(to, length) - from), UTF_8);
    }

    /** @param what is wrong with the line, which the message shows before it */
    ReckonException failure(Line line, String what) {
        return new ReckonException(
                DATA,
                "line " + head.lineAt(line.start, plain.lineEnd()) + ": "
                        + TextFile.shown(textOf(line).strip()) + " " + what + ".");
    }
}
