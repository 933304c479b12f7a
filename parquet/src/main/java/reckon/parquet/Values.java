package reckon.parquet;

import org.jspecify.annotations.Nullable;
import reckon.columns.Scratch;
import reckon.columns.Vector;

/** Builds one column's vectors from the values of its pages. NULLs are left out until {@link #finish}. */
sealed interface Values permits FixedValues, ByteValues {
    /** The page stays untouched until the column chunk ends. */
    void setDictionary(ByteCursor page, int size);

    /** The dictionary's words, in the order of their codes. */
    Vector words();

    void start(int rows, Scratch scratch);

    /** Picks ascend within a page, also from one call to the next. */
    void addPlain(DataPage page, Picks picks);

    void addCoded(Runs codes, Picks picks);

    Vector finish(int rows, boolean @Nullable [] nulls);

    static void checkCodes(int[] codes, int from, int to, int dictionarySize) {
        int signs = 0;
        for (int i = from; i < to; i++) {
            signs |= codes[i] | (dictionarySize - 1 - codes[i]);
        }
        if (signs < 0) {
            throw outsideDictionary();
        }
    }

    static MalformedParquetException outsideDictionary() {
        return new MalformedParquetException("a code lies outside its dictionary");
    }
}
