package reckon.columns;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import reckon.columns.Vector.Bytes;

/**
 * Some texts with anything between them, as in {@code LIKE 'a%b%c'}. It matches bytes, which is enough since no character
 * of UTF-8 is part of another. Searches run over all rows at once, on a String with one character a byte, because
 * {@link String#indexOf} is the JVM's vectorised search.
 */
final class TextPattern {
    private final byte[] start;
    private final String[] inner;
    private final byte[] end;

    /** @param parts two or more; the first stands at the start and the last at the end, and any may be empty */
    TextPattern(List<String> parts) {
        start = parts.getFirst().getBytes(UTF_8);
        end = parts.getLast().getBytes(UTF_8);
        inner = parts.subList(1, parts.size() - 1).stream()
                .filter(part -> !part.isEmpty())
                .map(part -> new String(part.getBytes(UTF_8), ISO_8859_1))
                .toArray(String[]::new);
    }

    /** Takes no notice of NULLs. */
    byte[] matches(Bytes strings, int rows) {
        byte[] data = strings.data();
        int[] offsets = strings.offsets();
        String all = inner.length == 0 ? "" : new String(data, 0, offsets[rows], ISO_8859_1);
        int[] found = new int[inner.length];
        Arrays.fill(found, -1);
        byte[] mask = new byte[rows];
        for (int row = 0; row < rows; row++) {
            int from = offsets[row] + start.length;
            int to = offsets[row + 1] - end.length;
            if (from <= to
                    && holdsInner(all, found, from, to)
                    && Masks.standsAt(data, offsets[row], start)
                    && Masks.standsAt(data, to, end)) {
                mask[row] = 1;
            }
        }
        return mask;
    }

    /** @param found where each part was last found, which holds until the search passes that place */
    private boolean holdsInner(String all, int[] found, int from, int to) {
        int at = from;
        for (int part = 0; part < inner.length; part++) {
            if (found[part] < at) {
                int next = all.indexOf(inner[part], at);
                found[part] = next < 0 ? Integer.MAX_VALUE : next;
            }
            if (found[part] > to - inner[part].length()) {
                return false;
            }
            at = found[part] + inner[part].length();
        }
        return true;
    }
}
