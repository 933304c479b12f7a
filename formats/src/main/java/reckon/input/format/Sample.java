package reckon.input.format;

import java.util.List;
import java.util.SortedMap;

/** @param bounds by field, the least and the greatest value of the whole file, where its footer has them */
public record Sample(Form form, byte[] rows, SortedMap<String, List<Long>> bounds) {
    public enum Form {
        /** A whole file. */
        PARQUET,
        PAGE
    }
}
