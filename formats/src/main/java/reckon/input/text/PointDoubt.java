package reckon.input.text;

import java.util.regex.Pattern;
import reckon.plan.Type;

/** Where {@code 1.250} does not fit, since a spreadsheet of much of Europe writes a thousand and more so. */
public enum PointDoubt {
    NONE,
    /** As the next, but {@code 1.255} is merely too fine for such a type, since the file shows that points mark decimals. */
    IF_IT_WOULD_FIT,
    /** In a type that has no room for three decimals, and so would take only {@code 1.000} or {@code 1.250}. */
    WITH_FEW_DECIMALS,
    ALWAYS;

    private static final Pattern GROUPED = Pattern.compile(" *[-+]?[1-9]\\d{0,2}[.,]\\d{3} *");

    public static boolean mayBeGrouped(String text) {
        return GROUPED.matcher(text).matches();
    }

    boolean holdsFor(Type type) {
        return this == ALWAYS || (this != NONE && !type.isFloatingPoint() && type.scale() < 3);
    }
}
