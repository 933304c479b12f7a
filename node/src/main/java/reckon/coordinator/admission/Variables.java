package reckon.coordinator.admission;

import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reckon.plan.night.Night;

/**
 * The variables that a pipeline reads, as ledgers record them.
 *
 * @param read by name in lower case
 */
public record Variables(SortedMap<String, String> read) {
    private static final Pattern PLAIN_DAY =
            Pattern.compile("\\A\\s*(\\d{4})[-/]0?(\\d{1,2})[-/]0?(\\d{1,2})([ T]00:00(:00)?)?\\s*\\z");
    private static final Pattern PERIOD =
            Pattern.compile("\\d{4}[-/]\\d\\d?([-/]\\d\\d?([ T][-+:.\\dZ]{1,24})?)?|(19|20)\\d{6}");

    /** A hash of each one's text, in which the plainest spellings of a day are one. */
    public SortedMap<String, String> hashes() {
        SortedMap<String, String> hashes = new TreeMap<>(read);
        hashes.replaceAll((_, text) -> hashOf(text));
        return hashes;
    }

    /** Those that name a day or a month. Any other may be long or secret. */
    SortedMap<String, String> periods() {
        SortedMap<String, String> periods = new TreeMap<>(read);
        periods.values().removeIf(PERIOD.asMatchPredicate().negate());
        return periods;
    }

    /**
     * An earlier run's variables, as far as their hashes confirm a recorded period, or a value that is still in use.
     *
     * @param inAnySpelling whether a day will do however it was written, which its hash does not tell
     */
    public SortedMap<String, String> recoveredFrom(Night earlier, boolean inAnySpelling) {
        SortedMap<String, String> known = new TreeMap<>();
        earlier.variables().forEach((name, hash) -> {
            String period = earlier.values().getOrDefault(name, "");
            Stream<String> recorded = Stream.of(period, period.replace("-", ""))
                    .filter(text -> inAnySpelling || !PLAIN_DAY.matcher(text).matches());
            Stream.concat(recorded, Stream.of(read.getOrDefault(name, "")))
                    .filter(text -> hashOf(text).equals(hash))
                    .findFirst()
                    .or(() ->
                            Optional.of(period).filter(PERIOD.asMatchPredicate().and(_ -> inAnySpelling)))
                    .ifPresent(text -> known.put(name, text));
        });
        return known;
    }

    private static String hashOf(String text) {
        return Night.hashOf(PLAIN_DAY.matcher(text).replaceFirst("$1-$2-$3"));
    }
}
