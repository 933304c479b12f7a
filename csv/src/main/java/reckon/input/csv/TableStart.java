package reckon.input.csv;

import static reckon.plan.ReckonException.Kind.DATA;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.input.csv.FirstLines.Line;
import reckon.input.lines.TextFile;
import reckon.plan.ReckonException;

/** Decides where the table in a file starts, and whether with a header. A line that could be two things is refused. */
final class TableStart {
    /** A number, time or truth in any spelling, and so no column's name. */
    private static final Pattern VALUE =
            Pattern.compile("(?i) *([-+]?\\p{Sc}?[.,]?\\d[-+\\d.,:/ TZ]*(e[-+]?\\d+|[AP]M|UTC|\\p{Sc})?|true|false) *");

    /** A year, month or day, which may also head a column. */
    private static final Predicate<String> PERIOD = Pattern.compile(
                    " *((\\d\\d?[-/.]){0,2}(19|20)\\d\\d|(19|20)\\d\\d([-/]\\d\\d?){1,2}) *")
            .asMatchPredicate();

    private static final Pattern DIGITS = Pattern.compile("\\d+");
    private static final Pattern MARKUP = Pattern.compile("\\s*(<[!?]|<\\w[^,;|\t]*>\\s*(<|$)|\\[?\\{\\s*(\"|$))");
    private static final int MAX_TITLE_LINES = 8;
    private static final int MAX_COLUMNS = 16_384;

    private final CsvOptions options;
    private final ColumnNames names;
    private final FirstLines lines;

    private TableStart(FirstLines lines, CsvOptions options) {
        this.options = options;
        this.lines = lines;
        names = options.names();
    }

    /** Nothing if the head is too short to tell. */
    static Optional<CsvDialect> find(TextFile.Head head, CsvOptions options) {
        FirstLines lines = new FirstLines(head, options);
        TableStart start = new TableStart(lines, options);
        Optional<Line> first = lines.from(lines.startOf(options.skip()));
        if (first.isEmpty() && head.isWhole()) {
            return Optional.of(start.withoutRecords(head.text().length));
        }
        return first.map(start::belowTitle).map(start::dialect);
    }

    /** All that is left of an empty table, if skip passes its header. */
    private CsvDialect withoutRecords(int length) {
        Line skipped = lines.from(lines.startOf(options.skip() - 1))
                .filter(line -> line.fields().size() == names.given().size())
                .orElseThrow(() -> new ReckonException(
                        DATA,
                        (length == 0 ? "it is empty" : "it has neither a header nor a record")
                                + ". A file without records must have its header."));
        return new CsvDialect(
                skipped.syntax(),
                "",
                false,
                false,
                skippedNames(skipped),
                length,
                names.columns(List.of(), false, options.spelling()),
                options.rules());
    }

    private Line belowTitle(Line first) {
        if (names.known(first.fields()) == 0
                && MARKUP.matcher(lines.textOf(first)).lookingAt()) {
            throw lines.failure(first, "starts a page of HTML, XML or JSON, not a table");
        }
        if (!mayBeTitle(first) || options.header().equals(Optional.of(false))) {
            return first;
        }
        Line last = first;
        Optional<Line> below = lines.from(first.next());
        for (int count = 1;
                count < MAX_TITLE_LINES && below.filter(this::mayBeTitle).isPresent();
                count++) {
            last = below.get();
            below = lines.from(last.next());
        }
        if (below.isEmpty() || mayBeTitle(below.get())) {
            return first;
        }
        Line next = below.get();
        boolean words = next.fields().stream().noneMatch(TableStart::isValue);
        if (words && (names.known(next.fields()) > 0 || lines.textOf(last).matches("sep=.\\s*"))) {
            return next;
        }
        boolean padded = first.fields().size() > 1;
        if (names.isComplete()
                || next.fields().size() < 2
                || (padded && (!words || options.header().isPresent()))) {
            return first;
        }
        // Else it may be the header id,, above a record of words, or that of a column of texts with commas.
        if (words && (next.start() > last.next() || (!padded && hasWordAboveValues(next)))) {
            return next;
        }
        throw lines.failure(
                first,
                "can be a title or a header. If it is a title, give skip, or declare a column of the header below it;"
                        + " if not, give " + (padded ? "header = true" : "a delim that no line has outside quotes"));
    }

    /** A title has a first field and no other, though a spreadsheet pads it with delimiters. */
    private boolean mayBeTitle(Line line) {
        List<String> fields = line.fields();
        return !fields.isEmpty()
                && fields.stream().skip(1).allMatch(String::isBlank)
                && !isValue(fields.getFirst())
                && names.known(fields) == 0;
    }

    private CsvDialect dialect(Line line) {
        if (line.fault() != null) {
            throw lines.failure(line, "is neither a header nor a record: " + line.fault());
        }
        if (line.fields().size() > MAX_COLUMNS) {
            throw lines.failure(line, "has more than " + MAX_COLUMNS + " fields");
        }
        boolean header =
                options.header().orElseGet(() -> names.isComplete() ? hasDeclaredNames(line) : looksLikeHeader(line));
        if (header && lines.textOf(line).contains("\ufffd")) {
            throw lines.failure(line, TextFile.NOT_UTF_8.strip());
        }
        if (header && names.isComplete() && names.known(line.fields()) == 0) {
            throw lines.failure(
                    line,
                    "is a header with none of the columns " + String.join(", ", names.given())
                            + ". To name a file's columns by position, give header = false and skip = 1");
        }
        checkNoRecordIsPassed(line, header);

        Syntax syntax = line.syntax();
        return new CsvDialect(
                syntax.with(syntax.delimiter(), syntax.carriageReturns(), isPadded(line, header)),
                header ? lines.textOf(line) : "",
                !header && line.fields().stream().noneMatch(TableStart::isValue),
                header && options.header().isEmpty() && names.known(line.fields()) == 0 && !hasWordAboveValues(line),
                header ? null : skippedNames(line),
                header ? line.next() : line.start(),
                names.columns(line.fields(), header, options.spelling()),
                options.rules());
    }

    /** Null unless the last line that skip passes is as full as a header, or a record. */
    private @Nullable List<String> skippedNames(Line first) {
        return Optional.of(options.skip())
                .filter(skip -> skip > 0)
                .flatMap(skip -> lines.split(lines.startOf(skip - 1), first.syntax()))
                .filter(line -> line.fields().size() == first.fields().size())
                .filter(line -> isRecord(line) || line.fields().stream().noneMatch(String::isBlank))
                .map(line -> isRecord(line) ? List.<String>of() : line.fields())
                .orElse(null);
    }

    private boolean isRecord(Line line) {
        return names.known(line.fields()) == 0
                && line.fields().stream().anyMatch(TableStart::isValue)
                && !hasWordAboveValues(line)
                && !hasPeriodsAsNames(line);
    }

    /** The options header and skip hold for all files, and one depot may leave out its header or its title. */
    private void checkNoRecordIsPassed(Line first, boolean header) {
        if (header
                && !names.given().isEmpty()
                && names.known(first.fields()) == 0
                && first.fields().stream().anyMatch(TableStart::isValue)
                && !hasWordAboveValues(first)) {
            throw lines.failure(first, "looks like a record. If it is the header, give header = false and skip = 1");
        }
        if (header || options.skip() < 2 || options.header().isPresent()) {
            return;
        }
        List<Line> passed = lines.below(new Line(0, lines.startOf(0), first.syntax(), List.of(), null));
        passed.stream()
                .dropWhile(line ->
                        names.known(line.fields()) < Math.max(1, names.given().size()))
                .filter(line ->
                        line.start() < first.start() && line.fields().stream().anyMatch(TableStart::isValue))
                .findFirst()
                .ifPresent(record -> {
                    throw lines.failure(
                            record, "stands below the header, but skip passes it. Give all files the same title");
                });
    }

    /** A header with spaces around a name, or first records that all have one after every delimiter. */
    private boolean isPadded(Line line, boolean header) {
        return hasPadding(line, header)
                && (header || lines.below(line).stream().allMatch(other -> hasPadding(other, false)));
    }

    private boolean hasPadding(Line line, boolean header) {
        String quote = Pattern.quote(Character.toString(line.syntax().quote()));
        String text = lines.textOf(line).replaceAll("(?s)" + quote + ".*?" + quote, "quoted");
        String delimiter = line.syntax().delimiter();
        return header
                ? text.contains(delimiter + " ") || text.contains(" " + delimiter)
                : text.contains(delimiter)
                        && !Pattern.compile(Pattern.quote(delimiter) + "(?! |\\R?\\z)")
                                .matcher(text)
                                .find();
    }

    private boolean hasDeclaredNames(Line line) {
        long known = names.known(line.fields());
        int count = names.given().size();
        if (known == 0) {
            for (Line below : lines.below(line)) {
                if (names.known(below.fields()) >= count) {
                    throw lines.failure(below, "is the header, but other lines stand above it. Give skip to pass them");
                }
            }
            if (mayHideHeader(line)) {
                throw undecided(line);
            }
            return false;
        }
        if (known >= count
                || line.fields().size() != count
                || hasWordAboveValues(line)
                || known * 2 > count
                || lines.below(line).isEmpty()) {
            return true;
        }
        throw undecided(line);
    }

    /** Where all columns are text, no type would stop a header of other names from becoming a row. */
    private boolean mayHideHeader(Line line) {
        return names.areAllText() && line.fields().stream().noneMatch(TableStart::isValue) && hasWordAboveValues(line);
    }

    private boolean looksLikeHeader(Line line) {
        List<String> fields = line.fields();
        if (names.known(fields) > 0) {
            return true;
        }
        if (fields.stream().noneMatch(TableStart::isValue)) {
            if ((names.given().isEmpty() && !hasNameLikeValues(line)) || hasWordAboveValues(line)) {
                return true;
            }
        } else if (!hasWordAboveValues(line)
                && !hasMismatch(line, true, TableStart::isValue)
                && !hasPeriodsAsNames(line)
                && !headsAnIndex(line)) {
            return false;
        }
        throw undecided(line);
    }

    private ReckonException undecided(Line line) {
        return lines.failure(
                line, "can be a header or a record. Give header = true or header = false, or skip for a title");
    }

    private boolean hasWordAboveValues(Line line) {
        return hasMismatch(line, false, TableStart::isValue);
    }

    /** Such as {@code id,2026} above amounts. */
    private boolean hasPeriodsAsNames(Line line) {
        return line.fields().stream().filter(TableStart::isValue).allMatch(PERIOD) && hasMismatch(line, true, PERIOD);
    }

    /** As pandas writes it: no name above the row number 0. */
    private boolean headsAnIndex(Line line) {
        return line.fields().getFirst().isEmpty()
                && lines.below(line).stream()
                        .limit(1)
                        .anyMatch(next -> next.fields().indexOf("0") == 0);
    }

    /** Such as {@code S1} above {@code S2}, or {@code Kiel} above {@code Kiel}. A second header is another matter. */
    private boolean hasNameLikeValues(Line line) {
        List<String> own = shapes(line);
        return lines.below(line).stream()
                .filter(other -> !other.fields().equals(line.fields()))
                .map(TableStart::shapes)
                .anyMatch(other -> IntStream.range(0, Math.min(own.size(), other.size()))
                        .anyMatch(at -> own.get(at).length() > 1 && own.get(at).equals(other.get(at))));
    }

    private static List<String> shapes(Line line) {
        return line.fields().stream()
                .map(field -> DIGITS.matcher(field).replaceAll("0"))
                .toList();
    }

    /** Whether the line has a field of a kind above mostly others, or else another above mostly that kind. */
    private boolean hasMismatch(Line line, boolean ofKind, Predicate<String> kind) {
        List<Line> below = lines.below(line);
        return IntStream.range(0, line.fields().size()).anyMatch(column -> {
            String own = line.fields().get(column);
            List<String> others = below.stream()
                    .map(other ->
                            column < other.fields().size() ? other.fields().get(column) : "")
                    .filter(this::isPresent)
                    .toList();
            long unlike =
                    others.stream().filter(other -> kind.test(other) != ofKind).count();
            return isPresent(own) && kind.test(own) == ofKind && unlike > 0 && unlike * 2 >= others.size();
        });
    }

    private boolean isPresent(String field) {
        return !field.isBlank() && !options.rules().nulls().contains(field);
    }

    private static boolean isValue(String field) {
        return VALUE.matcher(field).matches();
    }
}
