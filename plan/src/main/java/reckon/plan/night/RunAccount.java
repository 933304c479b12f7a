package reckon.plan.night;

import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import reckon.plan.StoredFormat;

/**
 * Who ran which SQL, and what it made. The warehouse keeps it for good, beside the run's {@link InputRecord}.
 *
 * @param submittedBy the name of a token
 * @param file what the submitter called the pipeline
 * @param overrides the fields of the request that set a guard aside
 * @param tables the rows of each
 * @param covers the keys of the earlier runs that it read; null in release 0.10.0
 * @param formulas for each table, the columns that follow from next_number, random or uuid and the rest of their row,
 *     each with the text of its {@link Drawing}; null before release 0.12.0
 */
public record RunAccount(
        String release,
        String submittedBy,
        String file,
        String sql,
        SortedMap<String, String> variables,
        List<String> overrides,
        SortedMap<String, Long> tables,
        @Nullable List<String> covers,
        @Nullable SortedMap<String, SortedMap<String, String>> formulas) {
    private static final StoredFormat FORMAT = new StoredFormat(1);

    public byte[] encode() {
        return FORMAT.pack(this);
    }

    public static RunAccount decode(byte[] bytes) {
        return FORMAT.unpack(bytes, RunAccount.class, "The record of a run");
    }
}
