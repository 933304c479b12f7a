package reckon.input.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.plan.Type;
import reckon.plan.Type.Kind;

/** Finds the type that some texts show. It is one that all of them fit, and VARCHAR if there is no other. */
public final class TypeDetection {
    private static final int MAX_DECIMAL_DIGITS = 38;
    /** Stands for the DECIMAL with as many decimals as the texts have. */
    private static final Type WIDE_DECIMAL = Type.decimal(MAX_DECIMAL_DIGITS, MAX_DECIMAL_DIGITS);

    public static final List<Type> USUAL_TYPES = List.of(
            Type.BIGINT,
            Type.HUGEINT,
            Type.DOUBLE,
            WIDE_DECIMAL,
            Type.BOOLEAN,
            Type.of(Kind.DATE),
            Type.of(Kind.TIME),
            Type.of(Kind.TIMESTAMP),
            Type.of(Kind.TIMESTAMP_NS),
            Type.of(Kind.TIMESTAMPTZ));

    private final Spelling spelling;
    private final List<Type> candidates;
    private final List<TextType> readers;
    private final List<TextType> lenient;
    private final NumberText numbers;

    /** @param candidates in the order of preference */
    public TypeDetection(Spelling spelling, List<Type> candidates) {
        this.spelling = spelling;
        this.candidates = candidates;
        readers = candidates.stream().map(this::reader).toList();
        lenient = Stream.concat(Stream.of(TextType.of(Type.DOUBLE, spelling, true)), readers.stream())
                .toList();
        numbers = new NumberText(Type.DOUBLE, spelling, Strictness.DECLARED);
    }

    private TextType reader(Type type) {
        return new TextType(type, spelling, Strictness.DETECTING);
    }

    /** @param texts without those that stand for NULL */
    public Type typeOf(Collection<String> texts) {
        for (int i = 0; i < candidates.size() && !texts.isEmpty(); i++) {
            boolean wide = candidates.get(i).equals(WIDE_DECIMAL);
            Type type = wide ? wideDecimal(texts) : candidates.get(i);
            TextType reader = wide ? reader(type) : readers.get(i);
            if (texts.stream().allMatch(text -> fits(reader, text))) {
                return (type.isFloatingPoint() || type.scale() > 0) && hasNamesakes(texts, spelling.point())
                        ? Type.VARCHAR
                        : type;
            }
        }
        return Type.VARCHAR;
    }

    /** Of texts whose type is VARCHAR, the first that makes it so. */
    public String firstMisfit(List<String> texts) {
        int typed = 0;
        for (int untyped = texts.size(); untyped - typed > 1; ) {
            int middle = Math.min(2 * typed + 1, (typed + untyped) / 2);
            if (typeOf(texts.subList(0, middle)).equals(Type.VARCHAR)) {
                untyped = middle;
            } else {
                typed = middle;
            }
        }
        return texts.get(typed);
    }

    /** Whether the text is a value of some type, or a code that looks like a number. */
    public boolean isValue(String text) {
        return lenient.stream().anyMatch(reader -> fits(reader, text)) || numbers.number(text.strip()) != null;
    }

    private static boolean fits(TextType reader, String text) {
        byte[] bytes = text.getBytes(UTF_8);
        // The quick reading takes 17. for an integer.
        boolean endsInDigit = bytes.length > 0 && Character.isDigit(bytes[bytes.length - 1]);
        return (endsInDigit && reader.usual(bytes, 0, bytes.length) != UsualValues.UNUSUAL)
                || reader.read(text).isPresent();
    }

    private Type wideDecimal(Collection<String> texts) {
        int scale = texts.stream()
                .map(text -> numbers.number(text.strip()))
                .takeWhile(Objects::nonNull)
                .mapToInt(BigDecimal::scale)
                .max()
                .orElse(0);
        return Type.decimal(MAX_DECIMAL_DIGITS, Math.clamp(scale, 0, MAX_DECIMAL_DIGITS));
    }

    /** Two spellings of one number, such as the tariffs 1.1 and 1.10. That 0 and 0.00 are is no sign of a code. */
    private static boolean hasNamesakes(Collection<String> texts, char point) {
        Map<String, String> spellings = new HashMap<>();
        for (String text : texts) {
            String number = text.strip();
            String significant = significantPart(number, point);
            String first = significant == null ? number : spellings.computeIfAbsent(significant, _ -> number);
            if (!first.equals(number)) {
                return true;
            }
        }
        return false;
    }

    /** Without the zeros at its end. Null for a whole number. */
    private static @Nullable String significantPart(String number, char point) {
        int at = number.indexOf(point);
        int end = number.length();
        while (at >= 0 && number.charAt(end - 1) == '0') {
            end--;
        }
        return at >= 0 && end > at + 1 ? number.substring(0, end) : null;
    }
}
