package reckon.input.csv;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.input.text.Spelling;
import reckon.plan.Type;

/**
 * A column of some files.
 *
 * @param type the source's, once that is settled; null until then, and if the source does not have the column
 * @param declared whether the pipeline gave its type
 * @param neverNull whether an empty field is an empty text, as force_not_null asks
 * @param watched if its values are to be held against the sample's, the fractions among those; see {@link Unsampled}
 * @param onlyGrouped whether watched values are matched only with each other, so that scans see every spelling that counts
 * @param inWholeStatement whether a statement that runs whole reads it, so that any number may be a code
 */
public record CsvColumn(
        String name,
        @Nullable Type type,
        boolean declared,
        boolean neverNull,
        Spelling spelling,
        @Nullable List<String> watched,
        @Nullable Boolean onlyGrouped,
        @Nullable Boolean inWholeStatement) {
    CsvColumn(String name, @Nullable Type type, boolean declared, boolean neverNull, Spelling spelling) {
        this(name, type, declared, neverNull, spelling, null, null, null);
    }

    CsvColumn with(@Nullable Type otherType, Spelling otherSpelling) {
        return new CsvColumn(name, otherType, declared, neverNull, otherSpelling);
    }

    boolean isDetectedNumber() {
        return !declared && type != null && (type.isExact() || type.isFloatingPoint());
    }

    CsvColumn forWholeStatement() {
        return new CsvColumn(name, type, declared, neverNull, spelling, watched, onlyGrouped, true);
    }
}
