package reckon.input.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import reckon.plan.Lists;

/**
 * To how many decimals a column's fractions are filled with zeros: 2 for {@code 12.50} and {@code 1.125}, and 1 for {@code 12.5}.
 * With one padding each fraction has one spelling, so the tariffs 1.1 and 1.10 cannot both occur and become one number. Whole
 * numbers may have any.
 */
public final class Padding {
    private Padding() {}

    /** Empty if the texts have no one padding. Where they leave it open, a length that they all have is taken to be fixed. */
    public static OptionalInt of(List<String> texts, char point) {
        List<byte[]> all = Lists.map(texts, text -> text.strip().getBytes(UTF_8));
        int[] lengths = all.stream()
                .mapToInt(text -> decimals(text, 0, text.length, point))
                .distinct()
                .toArray();
        return IntStream.concat(lengths.length == 1 ? IntStream.empty() : IntStream.of(1), IntStream.of(lengths))
                .map(length -> Math.max(1, length))
                .filter(padding -> allFit(all, point, padding))
                .findFirst();
    }

    private static boolean allFit(List<byte[]> texts, char point, int padding) {
        return texts.stream().allMatch(text -> fits(text, 0, text.length, point, padding));
    }

    /** Anything but a plain fraction fits. */
    public static boolean fits(byte[] text, int start, int end, char point, int padding) {
        int last = end;
        while (last > start && (text[last - 1] == ' ' || text[last - 1] == '\t')) {
            last--;
        }
        int decimals = decimals(text, start, last, point);
        int zeros = 0;
        while (zeros < decimals && text[last - 1 - zeros] == '0') {
            zeros++;
        }
        return zeros == decimals || decimals == Math.max(padding, decimals - zeros);
    }

    private static int decimals(byte[] text, int start, int end, char point) {
        int at = end;
        while (at > start && text[at - 1] >= '0' && text[at - 1] <= '9') {
            at--;
        }
        return at > start && text[at - 1] == point ? end - at : 0;
    }
}
