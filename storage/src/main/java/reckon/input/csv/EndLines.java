package reckon.input.csv;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import reckon.input.text.TextType;
import reckon.parquet.ByteRange;

/** Finds what reports put at either end of a table, and whose fields may fit its columns: totals, dashes, units, notes. */
final class EndLines {
    private static final int FIRST_RECORDS = 2;
    private static final int LAST_RECORDS = 4;
    private static final int NEIGHBOURS = 8;

    private static final Predicate<String> DASHES =
            Pattern.compile("[-=_+ ]{3,}").asMatchPredicate();
    private static final Predicate<String> CODE =
            Pattern.compile("(?=.*\\d)\\S+").asMatchPredicate();
    private static final Predicate<String> HAS_DIGIT = Pattern.compile("\\d").asPredicate();

    private record Suspect(BadRecord record, BooleanSupplier isGuilty) {}

    private final CsvFile file;
    private final CsvDialect dialect;
    private final Records records;
    private final List<TextType> numbers;
    private final List<Suspect> first = new ArrayList<>();
    private final List<Suspect> last = new ArrayList<>();

    EndLines(CsvFile file, CsvDialect dialect, Records records) {
        this.file = file;
        this.dialect = dialect;
        this.records = records;
        numbers = TotalsLine.readersOf(dialect);
    }

    /** Looks at these rows of a file's first window. */
    void seeFirst(int[] rows, int count) {
        Arrays.stream(rows, 0, count).takeWhile(row -> row < FIRST_RECORDS).forEach(row -> see(row, true, first));
    }

    /** Looks at these rows of what may be its last. */
    void seeLast(int[] rows, int count) {
        Arrays.stream(rows, Math.max(0, count - LAST_RECORDS), count)
                .filter(row -> row >= records.rows() - LAST_RECORDS)
                .forEach(row -> see(row, false, last));
    }

    void forgetLast() {
        last.clear();
    }

    /** To be called after the last window. */
    void report(Consumer<BadRecord> bad) {
        last.addAll(first);
        last.stream().filter(line -> line.isGuilty.getAsBoolean()).forEach(line -> bad.accept(line.record));
        last.clear();
        first.clear();
    }

    private void see(int row, boolean atTop, List<Suspect> suspects) {
        List<String> fields = fieldsOf(records, row, numbers.size());
        kindOf(row, fields, atTop).ifPresent(kind -> suspects.add(new Suspect(describe(row, kind), () -> true)));
        TotalsLine.of(fields, numbers).ifPresent(line -> {
            long offset = records.offsetOf(row);
            ByteRange stretch = atTop ? new ByteRange(offset + 1, Long.MAX_VALUE) : new ByteRange(0, offset);
            boolean outermost = IntStream.range(atTop ? 0 : row + 1, atTop ? row : records.rows())
                    .allMatch(other -> fieldsOf(records, other, numbers.size()).contains(""));
            suspects.add(new Suspect(
                    describe(row, "the total of the lines " + (atTop ? "below it" : "above it")),
                    () -> line.isSumOf(stretch, outermost, file, dialect)));
        });
    }

    private Optional<String> kindOf(int row, List<String> fields, boolean atTop) {
        String all = String.join("", fields);
        if (DASHES.test(all)) {
            return Optional.of("a line of dashes");
        }
        if (fields.size() > 1 && all.equals(fields.getFirst()) && all.contains(" ")) {
            List<List<String>> others = neighbours(row);
            return Optional.of("a note among records")
                    .filter(_ -> others.size() > 1 && others.stream().allMatch(other -> CODE.test(other.getFirst())));
        }
        return Optional.of("a line of units or a second header")
                .filter(_ -> atTop && row == 0 && !HAS_DIGIT.test(all) && hasUnits(fields, neighbours(row)));
    }

    /** One word above numbers may stand for a missing one, if the record has a first field. */
    private boolean hasUnits(List<String> fields, List<List<String>> below) {
        long words = IntStream.range(0, fields.size())
                .filter(at -> fields.get(at).chars().anyMatch(Character::isLetter))
                .filter(at -> below.stream()
                        .allMatch(other -> numbers.get(at).read(other.get(at)).isPresent()))
                .mapToObj(fields::get)
                .distinct()
                .count();
        return below.size() > 1 && words >= (fields.getFirst().matches("-*") ? 1 : 2);
    }

    /** Those that have more than a first field. */
    private List<List<String>> neighbours(int row) {
        return IntStream.range(Math.max(0, row - NEIGHBOURS), Math.min(records.rows(), row + NEIGHBOURS))
                .filter(other -> other != row)
                .mapToObj(other -> fieldsOf(records, other, numbers.size()))
                .filter(other -> !other.stream().skip(1).allMatch(String::isEmpty))
                .toList();
    }

    private BadRecord describe(int row, String kind) {
        BadRecord line = records.describe(row, dialect.columns().getFirst().name(), "");
        String cause = BadRecord.shown(line.text()) + " is " + kind + ". Remove it, or drop it with a simple filter";
        return new BadRecord(line.offset(), null, line.text(), cause);
    }

    /** NULL is an empty text. */
    static List<String> fieldsOf(Records records, int row, int columns) {
        return IntStream.range(0, columns)
                .mapToObj(at ->
                        Objects.toString(records.field(row, at, false), "").strip())
                .toList();
    }
}
