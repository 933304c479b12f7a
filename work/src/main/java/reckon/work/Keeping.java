package reckon.work;

import java.time.Duration;
import java.util.Map;
import reckon.plan.ReckonException;

/** For how long stored work is kept, and how much of it. */
public record Keeping(Duration age, long mostBytes) {
    private static final int DEFAULT_HOURS = 72;
    private static final int DEFAULT_GIBIBYTES = 500;

    public static Keeping from(Map<String, String> environment) {
        return new Keeping(
                Duration.ofHours(number(environment, "RECKON_WORK_HOURS", DEFAULT_HOURS)),
                number(environment, "RECKON_WORK_GIB", DEFAULT_GIBIBYTES) << 30);
    }

    /**
     * For the rows of one night. Beyond the bound its first rows would be deleted, and prepared again, without end. The rest is
     * for indexes and for what runs store.
     */
    public long mostPreparedBytes() {
        return mostBytes / 10 * 9;
    }

    private static long number(Map<String, String> environment, String name, int otherwise) {
        String text = environment.getOrDefault(name, String.valueOf(otherwise));
        if (!text.matches("[0-9]{1,7}")) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE, name + " must be a whole number, and is '" + text + "'");
        }
        return Long.parseLong(text);
    }
}
