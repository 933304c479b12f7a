package reckon.columns;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.columns.Vector.Bytes;
import reckon.columns.Vector.Dictionary;
import reckon.plan.Type;

/** A test of one string column that runs once for each word of a dictionary, however many batches share it. */
final class WordMask implements Mask {
    /** A dictionary may serve many more batches, or none. Up to this many words a row, the bet is taken. */
    private static final int MAX_WORDS_PER_ROW = 16;

    private final int position;
    private final Mask test;
    private final boolean holdsAtNull;
    private @Nullable Bytes words;
    private byte[] wordOutcomes = {};

    /** @param test reads batches that have only this column */
    WordMask(int position, Mask test) {
        this.position = position;
        this.test = test;
        this.holdsAtNull = test.of(new Batch(1, List.of(Vectors.nulls(Type.VARCHAR, 1))))[0] == 1;
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // Batches of one source share the very same words.
    public byte[] of(Batch batch) {
        Vector vector = batch.vector(position);
        if (vector instanceof Dictionary dictionary) {
            boolean known = dictionary.words() == words && dictionary.size() <= wordOutcomes.length;
            if (known || dictionary.size() / MAX_WORDS_PER_ROW <= batch.rows()) {
                if (!known) {
                    words = dictionary.words();
                    wordOutcomes = test.of(new Batch(dictionary.size(), List.of(words)));
                }
                return Masks.atNulls(dictionary, holdsAtNull, lookUp(wordOutcomes, dictionary.codes(), batch.rows()));
            }
        }
        return test.of(new Batch(batch.rows(), List.of(vector)));
    }

    private static byte[] lookUp(byte[] outcomes, int[] codes, int rows) {
        byte[] mask = new byte[rows];
        for (int i = 0; i < rows; i++) {
            mask[i] = outcomes[codes[i]];
        }
        return mask;
    }
}
