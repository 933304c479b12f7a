package reckon.plan;

import java.util.Arrays;
import java.util.Locale;

/** What the holder of a token may do. Each role includes those before it. The names are a stored format. */
public enum TokenRole {
    READER,
    ANALYST,
    SUBMITTER,
    OPERATOR;

    public static TokenRole parse(String text) {
        return Arrays.stream(values())
                .filter(role -> role.text().equals(text))
                .findFirst()
                .orElseThrow(() -> new ReckonException(
                        ReckonException.Kind.USAGE,
                        "A role is reader, analyst, submitter or operator, and not '" + text + "'"));
    }

    public boolean includes(TokenRole other) {
        return compareTo(other) >= 0;
    }

    public String text() {
        return name().toLowerCase(Locale.ROOT);
    }
}
