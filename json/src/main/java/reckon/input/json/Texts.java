package reckon.input.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import reckon.columns.Memory;
import reckon.columns.Vector;
import reckon.plan.Type;

/** Every value fits a text. A string gives what it says, unless the type is JSON, and anything else stays as it is written. */
record Texts(Type type) implements Converter {
    @Override
    public Vector read(byte[] text, Spans values, int count, Misfits misfits) {
        int bytes = Memory.SHORT_COPY_BYTES;
        for (int i = 0; i < count; i++) {
            bytes += values.end(i) - values.start(i);
        }
        boolean unquotes = type.equals(Type.VARCHAR);
        byte[] data = new byte[bytes];
        int[] offsets = new int[count + 1];
        boolean[] nulls = null;
        for (int i = 0; i < count; i++) {
            int start = values.start(i);
            int end = values.end(i);
            int quotes = unquotes && text[start] == '"' ? 1 : 0;
            int length = end - start - 2 * quotes;
            if (values.isNull(text, i)) {
                nulls = nulls == null ? new boolean[count] : nulls;
                nulls[i] = true;
                length = 0;
            } else if (quotes > 0 && Grammar.hasEscape(text, start + 1, end - 1)) {
                byte[] meant = Grammar.textOf(text, start, end).getBytes(UTF_8);
                length = meant.length;
                System.arraycopy(meant, 0, data, offsets[i], length);
            } else {
                Memory.append(text, start + quotes, data, offsets[i], length);
            }
            offsets[i + 1] = offsets[i] + length;
        }
        return new Vector.Bytes(data, offsets, nulls);
    }
}
