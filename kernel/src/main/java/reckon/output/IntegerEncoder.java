package reckon.output;

import reckon.columns.Divisor;

/** Encodes one column's integers in the form that made a sample of them smallest. */
final class IntegerEncoder {
    private static final int SAMPLE_VALUES = 8_192;

    /** A dictionary has to be stored too, which only many values repay. */
    private static final int DICTIONARY_SAMPLE_VALUES = 32_768;

    /** After so many values, the forms are tried again. */
    private static final long VALUES_A_TRIAL = 2 << 20;

    private static final int MOST_DELTA_BITS = 56;

    /** A dictionary is built in a table with a place for each value that could occur. */
    private static final int MOST_PLACES = 1 << 18;

    /** From the quickest to the slowest. */
    private enum Form {
        /** For values that are random. */
        PACKED_DELTAS,
        /** For values with outliers, each of which widens its whole block. */
        SHORT_BLOCKS,
        /** For values of which some are far more frequent than others, such as prices. */
        DICTIONARY,
        /** For steps that repeat, as those of sorted times and of counters do. */
        WHOLE_DELTAS
    }

    /** A slower form must save this share of the bytes. */
    private static final double LEAST_SAVING = 0.02;

    private final int bytes;
    private Form form = Form.PACKED_DELTAS;
    private long valuesUntilTrial;

    /** @param bytes of the stored type */
    IntegerEncoder(int bytes) {
        this.bytes = bytes;
    }

    /** Returns the encoding. */
    int encode(Integers values, ChunkPages pages) {
        if (valuesUntilTrial <= 0) {
            valuesUntilTrial = VALUES_A_TRIAL;
            form = smallestForm(values);
        }
        valuesUntilTrial -= values.count();
        pages.data.expect((Encodings.bitsOf(values.highest() - values.lowest()) / Byte.SIZE + 1L) * values.count());
        return encode(form, values, pages);
    }

    private Form smallestForm(Integers values) {
        ChunkPages pages = new ChunkPages();
        Form smallest = Form.PACKED_DELTAS;
        double leastBytes = Double.POSITIVE_INFINITY;
        for (Form each : Form.values()) {
            Integers sample = values.first(each == Form.DICTIONARY ? DICTIONARY_SAMPLE_VALUES : SAMPLE_VALUES);
            pages.clear();
            if (each == Form.DICTIONARY && !tryDictionary(sample, pages)) {
                continue;
            }
            int encoding = each == Form.DICTIONARY ? Encodings.RLE_DICTIONARY : encode(each, sample, pages);
            pages.compress(sample.count(), encoding);
            double storedBytes = (double) pages.stored().size() / sample.count();
            if (storedBytes < leastBytes * (1 - LEAST_SAVING)) {
                smallest = each;
                leastBytes = storedBytes;
            }
        }
        return smallest;
    }

    private int encode(Form wanted, Integers values, ChunkPages pages) {
        // Readers have differed on deltas that overflow, and values spread so far would not shrink anyway.
        if (Encodings.bitsOf(values.highest() - values.lowest()) + 2 > Math.min(Byte.SIZE * bytes, MOST_DELTA_BITS)) {
            Encodings.fixed(values.array(), values.count(), bytes, pages.data);
            return Encodings.PLAIN;
        }
        if (wanted == Form.DICTIONARY && tryDictionary(values, pages)) {
            return Encodings.RLE_DICTIONARY;
        }
        pages.hasShortRepeats = wanted == Form.WHOLE_DELTAS;
        Deltas deltas = switch (wanted) {
            case PACKED_DELTAS, DICTIONARY -> Deltas.LONG_BLOCKS;
            case SHORT_BLOCKS -> Deltas.SHORT_BLOCKS;
            case WHOLE_DELTAS -> Deltas.WHOLE_BYTES;
        };
        deltas.write(values.array(), values.count(), pages.data);
        return Encodings.DELTA_BINARY_PACKED;
    }

    /** Its words are in order, so that they compress, and so do the codes' high bytes. */
    private boolean tryDictionary(Integers values, ChunkPages pages) {
        long[] array = values.array();
        int count = values.count();
        long lowest = values.lowest();
        Divisor step = Divisor.common(array, 0, count, lowest);
        long lastPlace = step.divide(values.highest() - lowest);
        if (Long.compareUnsigned(lastPlace, MOST_PLACES) >= 0) {
            return false;
        }
        int[] codeAt = new int[(int) lastPlace + 1];
        int[] codes = new int[count];
        for (int i = 0; i < count; i++) {
            codes[i] = (int) step.divide(array[i] - lowest);
            codeAt[codes[i]] = 1;
        }
        for (int place = 0; place < codeAt.length; place++) {
            if (codeAt[place] != 0) {
                codeAt[place] = pages.wordCount++;
                pages.words.fixed(lowest + place * step.value(), bytes);
            }
        }
        for (int i = 0; i < count; i++) {
            codes[i] = codeAt[codes[i]];
        }
        Encodings.codes(codes, pages.wordCount, pages.data);
        return true;
    }
}
