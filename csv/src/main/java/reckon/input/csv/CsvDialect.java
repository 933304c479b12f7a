package reckon.input.csv;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.input.format.Dialect;
import reckon.input.format.Layout;

/**
 * All that a scan must know of some CSV files.
 *
 * @param header its line as it stands in the file, with its line break if it has one; empty if there is no header
 * @param startsWithWords whether its first line is taken for a record only because it has none of the declared names
 * @param headsOnlyWords whether its first line is taken for the header only because it has no number
 * @param skipped the names in a header that the option skip passes, or none if it passes a record in that place
 * @param firstRecord where the records start in the text
 */
public record CsvDialect(
        Syntax syntax,
        String header,
        boolean startsWithWords,
        @Nullable Boolean headsOnlyWords,
        @Nullable List<String> skipped,
        int firstRecord,
        List<CsvColumn> columns,
        Rules rules)
        implements Dialect {
    static CsvDialect of(Layout layout) {
        return (CsvDialect) layout.dialect();
    }

    @Override
    public List<String> guessedColumns() {
        return columns.stream()
                .filter(column -> !column.declared())
                .map(CsvColumn::name)
                .toList();
    }

    /**
     * What the pipeline says, and so is the same for all files.
     *
     * @param escape as it is given, if it is
     * @param onlyRecords whether the pipeline says that no line is a total, a note or another header. Null in plans of 0.5.0.
     * @param numberOptions those of decimal_separator and thousands that it gives. Null in plans before 0.15.0.
     */
    public record Rules(
            String encoding,
            List<String> nulls,
            boolean quotedNulls,
            boolean nullPadding,
            Rejects rejects,
            @Nullable String escape,
            @Nullable Boolean onlyRecords,
            @Nullable List<String> numberOptions) {}

    /** What a scan does with a bad record. */
    public enum Rejects {
        FAIL,
        SKIP,
        /** The bad records are the scan's rows. */
        LIST
    }

    /** Whether {@link Boundaries} can find a record's start. With rejects, all must agree on where a bad one ends. */
    boolean canBeCut() {
        return syntax.escape() == syntax.quote() && syntax.comment() == Syntax.NONE && rules.rejects() == Rejects.FAIL;
    }

    CsvDialect with(List<CsvColumn> otherColumns) {
        return new CsvDialect(
                syntax,
                header,
                startsWithWords,
                headsOnlyWords,
                skipped,
                firstRecord,
                List.copyOf(otherColumns),
                rules);
    }

    CsvDialect listingRejects() {
        Rules listing = new Rules(
                rules.encoding,
                rules.nulls,
                rules.quotedNulls,
                rules.nullPadding,
                Rejects.LIST,
                rules.escape,
                rules.onlyRecords,
                rules.numberOptions);
        return new CsvDialect(syntax, header, startsWithWords, headsOnlyWords, skipped, firstRecord, columns, listing);
    }
}
