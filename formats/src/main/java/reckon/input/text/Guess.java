package reckon.input.text;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import reckon.plan.Type;

/**
 * What the type of an undeclared column was guessed from.
 *
 * @param fact such as {@code a.csv: line 3 has 'n/a'}
 * @param samples a value of each form, unless they are codes or words. A {@link Declaration} is made to fit them.
 */
public record Guess(Content content, String fact, List<String> samples) {
    private static final Pattern PLAIN = Pattern.compile("-?\\d+|\\d{4}-\\d\\d-\\d\\d.*");
    private static final int MAX_SAMPLES = 200;
    private static final int MAX_SAMPLE_CHARACTERS = 80;

    /** Empty if the texts leave no doubt about the type that was detected in them. */
    public static Optional<Guess> of(Collection<String> texts, Type type, Spelling spelling, Supplier<String> fact) {
        return Content.of(texts, type, spelling).filter(_ -> !texts.isEmpty()).map(content -> {
            Map<String, String> byForm = new LinkedHashMap<>();
            texts.stream()
                    .filter(text -> content.compareTo(Content.VALUES) <= 0 || Content.NO_VALUE.test(text.strip()))
                    .filter(text -> text.length() <= MAX_SAMPLE_CHARACTERS)
                    .takeWhile(_ -> byForm.size() < MAX_SAMPLES)
                    .forEach(text -> byForm.putIfAbsent(formOf(text), text));
            return new Guess(content, fact.get(), List.copyOf(byForm.values()));
        });
    }

    /** The first that is no plain integer or ISO date. */
    public static String telling(List<String> texts) {
        return texts.stream()
                .filter(PLAIN.asMatchPredicate().negate())
                .findFirst()
                .orElse(texts.getFirst());
    }

    /** Each run of digits becomes its length, and whether it is zero, may be a month, or is more. A last zero shows the {@link Padding}. */
    private static String formOf(String text) {
        StringBuilder form = new StringBuilder();
        int digits = 0;
        int value = 0;
        for (int at = 0; at <= text.length(); at++) {
            char next = at < text.length() ? text.charAt(at) : ' ';
            if (next >= '0' && next <= '9') {
                digits++;
                value = Math.min(13, value * 10 + next - '0');
            } else {
                form.append(digits).append(Math.ceilDiv(value, 12)).append(next);
                digits = 0;
                value = 0;
            }
        }
        return form.append(text.strip().endsWith("0")).toString();
    }
}
