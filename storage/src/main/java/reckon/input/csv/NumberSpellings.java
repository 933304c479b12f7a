package reckon.input.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reckon.columns.Vector;
import reckon.plan.Spellings;

/** Reads the field of {@link Spellings} for one column. */
final class NumberSpellings {
    private final Records records;
    private final CsvColumn column;
    private final int position;
    private final String file;
    /** By their hashes. To tell of a text again does no harm, but takes time. */
    private final @Nullable String[] told = new String[1 << 14];

    NumberSpellings(Records records, CsvColumn column, int position, String file) {
        this.records = records;
        this.column = column;
        this.position = position;
        this.file = file;
    }

    Vector read(int[] rows, int count) {
        ByteArrayOutputStream data = new ByteArrayOutputStream();
        int[] offsets = new int[count + 1];
        boolean[] nulls = new boolean[count];
        for (int i = 0; i < count; i++) {
            Optional.ofNullable(records.field(rows[i], position, false))
                    .map(field -> field.toString().strip())
                    .filter(this::isNew)
                    .flatMap(this::spellingOf)
                    .ifPresent(spelling -> data.writeBytes(spelling.getBytes(UTF_8)));
            offsets[i + 1] = data.size();
            nulls[i] = offsets[i + 1] == offsets[i];
        }
        return new Vector.Bytes(data.toByteArray(), offsets, nulls);
    }

    private boolean isNew(String text) {
        int slot = text.hashCode() & (told.length - 1);
        boolean isNew = !text.equals(told[slot]);
        told[slot] = text;
        return isNew;
    }

    private Optional<String> spellingOf(String text) {
        String plain = text.replace(column.spelling().thousands(), "")
                .replace(column.spelling().point(), '.');
        if (!Boolean.TRUE.equals(column.inWholeStatement()) && !Unsampled.mayBeCode(plain)) {
            return Optional.empty();
        }
        try {
            return Optional.of(
                    Spellings.of(new BigDecimal(plain).stripTrailingZeros().toString(), plain, file));
        } catch (NumberFormatException noNumber) {
            return Optional.empty();
        }
    }
}
