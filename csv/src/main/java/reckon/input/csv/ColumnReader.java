package reckon.input.csv;

import static reckon.input.text.UsualValues.UNUSUAL;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reckon.columns.Memory;
import reckon.columns.Queries;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.input.lines.BadRecord;
import reckon.input.lines.TextFile;
import reckon.input.text.Content;
import reckon.input.text.Padding;
import reckon.input.text.TextType;
import reckon.input.text.UnusualValues;
import reckon.parquet.Utf8;
import reckon.plan.Type;
import reckon.sql.Sql;

/** Converts one column of a window of records, at the rows that are asked for. */
final class ColumnReader {
    /** Is told of each row whose field does not fit. If it returns, the row's value means nothing. */
    interface Misfits {
        void add(int row, BadRecord record);
    }

    private static final int LEAST_ROWS_OF_WORDS = 256;
    private static final int MAX_GUESS_BYTES = 64;

    private final Records records;
    private final CsvColumn column;
    private final int position;
    private final Type type;
    private final TextType textType;
    private final UnusualValues unusual;
    private @Nullable FewWords fewWords;
    private boolean hasManyWords;
    /** A guess, from the last window. */
    private int bytesPerText = 8;

    ColumnReader(Records records, CsvColumn column, int position, Type type, Queries queries) {
        this.records = records;
        this.column = column;
        this.position = position;
        this.type = type;
        textType = TextType.of(type, column.spelling(), column.declared());
        unusual = new UnusualValues(type, textType, queries);
    }

    Vector read(int[] rows, int count, Misfits misfits) {
        if (Boolean.TRUE.equals(column.unsampled())) {
            reportNumbers(rows, count, misfits);
        }
        records.locate(rows, count, position);
        if (type.equals(Type.VARCHAR)) {
            Vector words = count < LEAST_ROWS_OF_WORDS ? null : words(count);
            return words == null ? texts(rows, count, misfits) : words;
        }
        long[] values = new long[count];
        boolean[] nulls = null;
        int present = 0;
        boolean allUsual = true;
        for (int i = 0; i < count; i++) {
            Field field = records.located(i, column.neverNull());
            if (field == null) {
                nulls = nulls == null ? new boolean[count] : nulls;
                nulls[i] = true;
            } else {
                values[i] = field.usual(textType);
                allUsual &= values[i] != UNUSUAL;
                present++;
            }
        }
        if (present == 0) {
            return Vectors.nulls(type, count);
        }
        Vector.Longs usual = new Vector.Longs(values, nulls);
        return allUsual
                ? usual
                : unusual.fill(usual, i -> textOf(rows[i]), i -> report(rows[i], misfits, misfit(textOf(rows[i]))));
    }

    /** The first guessed fraction that may be another spelling of one in the sample, or in any other file. It is no mere reject. */
    Optional<BadRecord> otherwisePadded(int[] rows, int count) {
        Integer padding = column.padding();
        for (int i = 0; padding != null && i < count; i++) {
            Field field = records.field(rows[i], position, false);
            if (field != null
                    && !Padding.fits(
                            field.text,
                            field.start,
                            field.end,
                            column.spelling().point(),
                            padding)) {
                return Optional.of(records.describe(
                        rows[i],
                        column.name(),
                        TextFile.shown(textOf(rows[i]))
                                + " is filled with zeros otherwise than the sample of the column "
                                + Sql.identifier(column.name())
                                + ", so codes such as 1.1 and 1.10 could become one number."
                                + " Declare its type with the option types, as VARCHAR if text is meant"));
            }
        }
        return Optional.empty();
    }

    /** The column would not be text if the sample had had one of them. */
    private void reportNumbers(int[] rows, int count, Misfits misfits) {
        for (int i = 0; i < count; i++) {
            if (records.field(rows[i], position, false) != null
                    && Content.isNumber(textOf(rows[i]).strip())) {
                report(
                        rows[i],
                        misfits,
                        " stands in the column " + Sql.identifier(column.name())
                                + ", which had no value in the sample and so is text, where 9 is more than 10."
                                + " Declare its type with the option types, as VARCHAR if text is meant");
            }
        }
    }

    private @Nullable Vector words(int count) {
        if (hasManyWords) {
            return null;
        }
        fewWords = fewWords == null ? new FewWords() : fewWords;
        Vector words = fewWords.read(records, count, column.neverNull());
        hasManyWords = words == null;
        return words;
    }

    private Vector texts(int[] rows, int count, Misfits misfits) {
        byte[] data = new byte[count * bytesPerText + Memory.SHORT_COPY_BYTES];
        int[] offsets = new int[count + 1];
        boolean[] nulls = null;
        for (int i = 0; i < count; i++) {
            Field field = records.located(i, column.neverNull());
            if (field == null) {
                nulls = nulls == null ? new boolean[count] : nulls;
                nulls[i] = true;
            } else if (data.length - offsets[i] - Memory.SHORT_COPY_BYTES < field.end - field.start) {
                data = Arrays.copyOf(data, 2 * data.length + field.end - field.start);
            }
            offsets[i + 1] = field == null ? offsets[i] : field.copy(data, offsets[i]);
        }
        bytesPerText = Math.min(MAX_GUESS_BYTES, offsets[count] / Math.max(1, count) + 2);
        if (Utf8.firstInvalid(data, offsets, count) >= 0) {
            for (int i = 0; i < count; i++) {
                byte[] one = Arrays.copyOfRange(data, offsets[i], offsets[i + 1]);
                if (Utf8.firstInvalid(one, new int[] {0, one.length}, 1) >= 0) {
                    report(rows[i], misfits, " in the column " + Sql.identifier(column.name()) + TextFile.NOT_UTF_8);
                }
            }
        }
        return new Vector.Bytes(data, offsets, nulls);
    }

    /** The failure for a row that does not fit, if it may be sound all the same. */
    Optional<BadRecord> doubtOf(int row, BadRecord record, CsvDialect.Rules rules) {
        String text = textOf(row);
        return textType.hasDoubtfulPoint(text)
                ? Optional.of(record)
                : textType.settlingOption(text, Objects.requireNonNullElse(rules.numberOptions(), List.of()))
                        .map(option -> record.and("It may be sound, so it is no reject without " + option));
    }

    private String textOf(int row) {
        return String.valueOf(records.field(row, position, column.neverNull()));
    }

    private String misfit(String text) {
        return " does not fit the column " + Sql.identifier(column.name()) + " of type " + type
                + textType.advice(text).map(advice -> ". " + advice).orElse("")
                + (column.declared() ? "" : ". The type was detected; give another with the option types");
    }

    private void report(int row, Misfits misfits, String fault) {
        misfits.add(row, records.describe(row, column.name(), TextFile.shown(textOf(row)) + fault));
    }
}
