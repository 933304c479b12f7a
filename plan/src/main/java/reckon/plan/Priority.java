package reckon.plan;

import java.util.Arrays;
import java.util.Locale;

/** Who gets slots, and the turn to number, first. It is a stored format. */
public enum Priority {
    LOW,
    NORMAL,
    HIGH;

    public static Priority parse(String text) {
        return Arrays.stream(values())
                .filter(priority -> priority.text().equals(text))
                .findFirst()
                .orElseThrow(() -> new ReckonException(
                        ReckonException.Kind.USAGE, "the priority is low, normal or high, and not '" + text + "'"));
    }

    public String text() {
        return name().toLowerCase(Locale.ROOT);
    }

    public boolean isAbove(Priority other) {
        return compareTo(other) > 0;
    }
}
