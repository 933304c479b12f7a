package reckon.ledger;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A key with a day in it, such as {@code night-2027-01-05-late} or {@code night/20270105}.
 *
 * @param stem what stands before the day
 * @param day its year, month and day as one number
 */
record DatedKey(String stem, int day) {
    private static final Pattern DAY = Pattern.compile(
            "(?<![0-9])(?<year>20[0-9]{2})(?<mark>[-_./]?)(?<month>0[1-9]|1[0-2])\\k<mark>(?<day>0[1-9]|[12][0-9]|3[01])");

    static Optional<DatedKey> of(String key) {
        Matcher found = DAY.matcher(key);
        return found.find()
                ? Optional.of(new DatedKey(
                        key.substring(0, found.start()),
                        Integer.parseInt(found.group("year") + found.group("month") + found.group("day"))))
                : Optional.empty();
    }
}
