package reckon.input.csv;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import reckon.input.format.Kept;
import reckon.input.lines.BadRecord;
import reckon.plan.Lists;

/** Finds the header of another table in the same file: a line below a blank one that is written as the first header is. */
final class SecondTable {
    private enum Style {
        NONE,
        DIGITS,
        SMALL,
        CAPITALS,
        MIXED
    }

    private SecondTable() {}

    /**
     * @param rows those of the window that have passed the filters
     * @param doubt is run at each such line, which only its neighbours or a later step can then excuse
     */
    static Optional<BadRecord> among(
            Records records, CsvDialect dialect, int[] rows, int count, Kept kept, Runnable doubt) {
        int[] belowBlank = records.belowBlank();
        List<String> names = belowBlank.length == 0 ? List.of() : RepeatedHeader.namesOf(dialect);
        int[] suspects = Arrays.stream(belowBlank)
                .filter(row -> !names.isEmpty()
                        && Arrays.binarySearch(rows, 0, count, row) >= 0
                        && isHeader(records, row, names))
                .toArray();
        if (suspects.length > 0) {
            doubt.run();
        }
        return Arrays.stream(suspects)
                // Some writers put a blank line below every record.
                .filter(row -> row > 0
                        && Arrays.binarySearch(belowBlank, row - 1) < 0
                        && Arrays.binarySearch(belowBlank, row + 1) < 0
                        && kept.row(row).getAsBoolean())
                .mapToObj(row -> EndLines.refusal(
                        records.describe(row, "", ""),
                        "the header of a second table, if the blank line above it is meant"))
                .findFirst();
    }

    private static boolean isHeader(Records records, int row, List<String> names) {
        List<Style> own = Lists.map(EndLines.fieldsOf(records, row, names.size()), SecondTable::styleOf);
        return !own.contains(Style.NONE)
                && !own.contains(Style.DIGITS)
                && Lists.map(names, SecondTable::styleOf).containsAll(own);
    }

    private static Style styleOf(String text) {
        boolean small = text.chars().anyMatch(Character::isLowerCase);
        boolean capitals = text.chars().anyMatch(Character::isUpperCase);
        if (text.chars().anyMatch(Character::isDigit)) {
            return Style.DIGITS;
        }
        return text.chars().noneMatch(Character::isLetter)
                ? Style.NONE
                : small == capitals ? Style.MIXED : small ? Style.SMALL : Style.CAPITALS;
    }
}
