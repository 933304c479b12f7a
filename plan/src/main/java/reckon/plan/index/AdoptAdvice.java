package reckon.plan.index;

import java.util.List;
import java.util.stream.Collectors;
import reckon.plan.Lists;

/** Writes the {@code index adopt} commands that messages advise, so that a shell can take them. */
public final class AdoptAdvice {
    /** Only the client knows its file and how it reaches the cluster. */
    public static final String COMMAND = "reckon index adopt FILE";

    private AdoptAdvice() {}

    public static String forRuns(List<String> keys) {
        return COMMAND + keys.stream().map(key -> " --run " + quoted(key)).collect(Collectors.joining());
    }

    /** Patterns that the later keys of this key's pipeline are likely to match, the best first. */
    public static List<String> patternsOf(String key) {
        return Lists.filter(
                List.of(
                        key.replaceFirst("^(\\D*[-_/.: ]).*", "$1*"),
                        (key.replaceFirst("\\d(.*\\d)?", "*") + "*").replace("**", "*"),
                        key.replaceAll("\\d", "?")),
                pattern -> !pattern.equals(key));
    }

    /** The key without its closing number or date, unless that is all of it. */
    public static String patternOf(String key) {
        return key.replaceFirst("^(.*\\p{L}[-_/.: ]*)\\d[-\\d_/.: ]*$", "$1") + "*";
    }

    public static String filledIn(String message, String file, List<String> options) {
        return message.replace(COMMAND, COMMAND.replace("FILE", words(Lists.join(List.of(file), options))));
    }

    /** As a shell takes them. */
    public static String words(List<String> words) {
        return String.join(" ", Lists.map(words, AdoptAdvice::quoted));
    }

    private static String quoted(String word) {
        return word.matches("[\\w./:,-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
    }
}
