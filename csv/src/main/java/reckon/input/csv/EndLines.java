package reckon.input.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.input.format.Kept;
import reckon.input.lines.BadRecord;
import reckon.input.lines.TextFile;
import reckon.parquet.ByteRange;
import reckon.plan.Lists;

/** Finds what reports put at either end of a table, and whose fields may fit its columns: totals, dashes, units, notes. */
final class EndLines {
    static final int FIRST_RECORDS = 2;
    static final int LAST_RECORDS = 4;
    private static final int NEIGHBOURS = 8;

    static final Predicate<String> DASHES = Pattern.compile("[-=_+ ]{3,}").asMatchPredicate();
    private static final Predicate<String> ROW_COUNT =
            Pattern.compile("\\(\\d+ rows?( affected)?\\)").asMatchPredicate();
    private static final Predicate<String> CODE =
            Pattern.compile("(?=.*\\d)\\S+").asMatchPredicate();
    private static final Predicate<String> SENTENCE = Pattern.compile(" |^<").asPredicate();
    /** These make the name of a charge of any first word: End of month adjustment, Trailer rental. */
    private static final String CHARGE =
            "\\b(adjustment|correction|fee|(sur)?charge|rent(al)?|hire|credit|discount|rebate|bonus)s?\\.?$";

    static final Predicate<String> LABEL = Pattern.compile("(?iu)\\W*(" + TotalsLine.WORD
                    + "|average|(count|rows|records|trailer|footer|eof|ende?)(?!.*" + CHARGE + "))([ :(].*|_\\D*|\\W*)")
            .asMatchPredicate();
    static final Predicate<String> HAS_DIGIT = Pattern.compile("\\d").asPredicate();

    /** @param kept whether the later steps keep it; null if the scan's own filters drop it */
    private record Line(
            BadRecord record, List<String> fields, @Nullable BooleanSupplier kept) {}

    private final TextFile file;
    private final CsvDialect dialect;
    private final Records records;
    private final Runnable doubt;
    private List<Line> first = List.of();
    private List<Line> last = List.of();

    /** The last lines before the window, if that has too few of its own. */
    private List<Line> before = List.of();

    /** @param doubt is run at each line that a later step, or the neighbours that it happens to have kept, may excuse */
    EndLines(TextFile file, CsvDialect dialect, Records records, Runnable doubt) {
        this.doubt = doubt;
        this.file = file;
        this.dialect = dialect;
        this.records = records;
    }

    /** @param rows those of a file's first window that have passed the filters */
    void seeFirst(int[] rows, int count, Kept kept) {
        if (count > 0 && rows[0] < FIRST_RECORDS) {
            first = lines(0, Math.min(records.rows(), NEIGHBOURS), passing(rows, count, kept));
        }
    }

    /** Likewise of any window that may be the last, so this only keeps them. */
    void seeLast(int[] rows, int count, Kept kept) {
        if (count > 0 && rows[count - 1] >= records.rows() - LAST_RECORDS) {
            keepLast(passing(rows, count, kept));
        }
    }

    private static IntFunction<@Nullable BooleanSupplier> passing(int[] rows, int count, Kept kept) {
        return row -> Arrays.binarySearch(rows, 0, count, row) >= 0 ? kept.row(row) : null;
    }

    /** To be called at each window with rows. */
    void moveOn() {
        before = records.rows() < NEIGHBOURS
                ? last.subList(Math.max(0, last.size() + records.rows() - NEIGHBOURS), last.size())
                : List.of();
        last = List.of();
        if (!before.isEmpty()) {
            keepLast(_ -> null);
        }
    }

    private void keepLast(IntFunction<@Nullable BooleanSupplier> passed) {
        last = Lists.join(before, lines(Math.max(0, records.rows() - NEIGHBOURS), records.rows(), passed));
    }

    private List<Line> lines(int from, int to, IntFunction<@Nullable BooleanSupplier> passed) {
        return IntStream.range(from, to)
                .mapToObj(row -> new Line(
                        records.describe(row, "", ""),
                        fieldsOf(records, row, dialect.columns().size()),
                        passed.apply(row)))
                .toList();
    }

    /** To be called after the last window. */
    void report(Consumer<BadRecord> bad) {
        for (int row = Math.max(0, last.size() - LAST_RECORDS); row < last.size(); row++) {
            faultOf(last, row, false).ifPresent(bad);
        }
        for (int row = 0; row < Math.min(first.size(), FIRST_RECORDS); row++) {
            faultOf(first, row, true).ifPresent(bad);
        }
    }

    private Optional<BadRecord> faultOf(List<Line> lines, int row, boolean atTop) {
        Line line = lines.get(row);
        BooleanSupplier kept = line.kept;
        if (kept == null) {
            return Optional.empty();
        }
        String kind = kindOf(lines, row, atTop);
        if (kind != null || (!atTop && mayBeNote(line.fields))) {
            doubt.run();
        }
        return kind != null && kept.getAsBoolean() ? Optional.of(refusal(line.record, kind)) : Optional.empty();
    }

    private boolean mayBeNote(List<String> fields) {
        return (isAlone(fields) && SENTENCE.test(fields.getFirst()))
                || (LABEL.test(fields.getFirst()) && !isFull(fields));
    }

    static BadRecord refusal(BadRecord record, String kind) {
        String cause = TextFile.shown(record.text()) + " is " + kind
                + ". Remove it, or drop it with a filter right after read_csv. If it is a record, or a later step leaves it out, give only_records = true";
        return new BadRecord(record.offset(), null, record.text(), cause);
    }

    private @Nullable String kindOf(List<Line> lines, int row, boolean atTop) {
        Line line = lines.get(row);
        List<String> fields = line.fields;
        String all = String.join("", fields);
        if (DASHES.test(all)) {
            return "a line of dashes";
        }
        if (ROW_COUNT.test(all)) {
            return "a database's count of rows";
        }
        TotalsLine totals = new TotalsLine(fields, dialect);
        long offset = line.record.offset();
        ByteRange others = atTop ? new ByteRange(offset + 1, Long.MAX_VALUE) : new ByteRange(0, offset);
        List<Line> outside = atTop ? lines.subList(0, row) : lines.subList(row + 1, lines.size());
        if (totals.isSuspect()
                && totals.isSumOf(others, outside.stream().allMatch(other -> other.fields.contains("")), file)) {
            return "the total of the lines " + (atTop ? "below it" : "above it");
        }
        List<List<String>> near = lines.stream()
                .filter(other -> !other.equals(line) && !isAlone(other.fields) && !LABEL.test(other.fields.getFirst()))
                .map(Line::fields)
                .toList();
        if (near.size() < 2) {
            return null;
        }
        if (isAlone(fields) && all.matches("(?s).+ .+ .+") && row > 1 && gapAbove(lines, row) > gapAbove(lines, 1)) {
            return "a note below the table";
        }
        if (mayBeNote(fields) && near.stream().allMatch(other -> CODE.test(other.getFirst()))) {
            return "a note or a total, since the records near it start with a code";
        }
        return atTop && row == 0 && !HAS_DIGIT.test(all) && hasUnits(fields, near)
                ? "a line of units or a second header"
                : null;
    }

    /** Whether it has no gap, and more than numbers after its first field, as a record of the unit {@code trailer} has. */
    private boolean isFull(List<String> fields) {
        return !fields.contains("")
                && fields.stream().skip(1).anyMatch(field -> Double.isNaN(TotalsLine.number(field, dialect)));
    }

    /** Whether it has only a first field. */
    static boolean isAlone(List<String> fields) {
        return fields.stream().skip(1).allMatch(String::isEmpty);
    }

    /** The bytes between two records: a line break, and any blank lines. */
    private static long gapAbove(List<Line> lines, int row) {
        BadRecord above = lines.get(row - 1).record;
        return lines.get(row).record.offset() - above.offset() - above.text().getBytes(UTF_8).length;
    }

    /** One word above numbers may stand for a missing one, if the record has a first field. */
    private boolean hasUnits(List<String> fields, List<List<String>> below) {
        long words = IntStream.range(0, fields.size())
                .filter(at -> fields.get(at).chars().anyMatch(Character::isLetter))
                .filter(at ->
                        below.stream().noneMatch(other -> Double.isNaN(TotalsLine.number(other.get(at), dialect))))
                .mapToObj(fields::get)
                .distinct()
                .count();
        return words >= (fields.getFirst().matches("-*") ? 1 : 2);
    }

    /** NULL is an empty text, also as databases spell it. */
    static List<String> fieldsOf(Records records, int row, int columns) {
        String[] fields = new String[columns];
        for (int at = 0; at < columns; at++) {
            fields[at] = fieldOf(records, row, at);
        }
        return Arrays.asList(fields);
    }

    static String fieldOf(Records records, int row, int column) {
        String text = Objects.toString(records.field(row, column, false), "").strip();
        return text.equals("NULL") || text.equals("\\N") ? "" : text;
    }
}
