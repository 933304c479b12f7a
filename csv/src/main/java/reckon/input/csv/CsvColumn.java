package reckon.input.csv;

import org.jspecify.annotations.Nullable;
import reckon.input.text.PointDoubt;
import reckon.input.text.Spelling;
import reckon.plan.Type;

/**
 * A column of some files.
 *
 * @param type the source's, once that is settled; null until then, and if the source does not have the column
 * @param declared whether the pipeline gave its type
 * @param neverNull whether an empty field is an empty text, as force_not_null asks
 * @param unsampled whether it is text only because the sample had no value in it
 * @param padding that of the sample, if it was guessed to be a fraction
 */
public record CsvColumn(
        String name,
        @Nullable Type type,
        boolean declared,
        boolean neverNull,
        Spelling spelling,
        @Nullable Boolean unsampled,
        @Nullable Integer padding) {
    CsvColumn(String name, @Nullable Type type, boolean declared, boolean neverNull, Spelling spelling) {
        this(name, type, declared, neverNull, spelling, null, null);
    }

    CsvColumn with(@Nullable Type otherType, Spelling otherSpelling) {
        return new CsvColumn(name, otherType, declared, neverNull, otherSpelling, unsampled, padding);
    }

    /** It takes {@code 1.250} wherever the file shows that points mark decimals. */
    public CsvColumn trusted() {
        return spelling.doubt() == PointDoubt.IF_IT_WOULD_FIT
                ? with(type, spelling.with(spelling.order(), PointDoubt.NONE))
                : this;
    }

    public CsvColumn asUnsampled() {
        return new CsvColumn(name, type, declared, neverNull, spelling, true, padding);
    }

    CsvColumn paddedTo(@Nullable Integer decimals) {
        return new CsvColumn(name, type, declared, neverNull, spelling, unsampled, decimals);
    }
}
