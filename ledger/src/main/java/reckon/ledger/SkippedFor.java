package reckon.ledger;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.FilenameUtils;
import org.jspecify.annotations.Nullable;
import reckon.plan.index.Amendment;

/**
 * The keys for which a skip holds. They are those that its {@code --for} names. A skip of a twin that names none holds only
 * for keys with a word that sets the index's own nights apart from the twin's, since nothing else tells the two pipelines apart.
 *
 * @param keys the submission's and the one that it replaces, as far as they are known
 * @param nights the runs that declare the index
 */
record SkippedFor(List<String> keys, Collection<Run> nights) {
    private static final List<Pattern> WORDS = List.of(Pattern.compile("\\p{L}+"), Pattern.compile("\\p{L}+\\d+"));

    /** @param twin the skipped run, if it is another index's and looks just like the submission */
    boolean holds(List<Amendment.Scope> skips, @Nullable Run twin) {
        List<String> named =
                skips.stream().flatMap(skip -> skip.forKeys().stream()).toList();
        if (keys.isEmpty()
                || keys.stream()
                        .anyMatch(key -> named.stream().anyMatch(own -> FilenameUtils.wildcardMatch(key, own)))) {
            return true;
        }
        return named.isEmpty() && (twin == null || nights.isEmpty() || isLikeItsNights(twin));
    }

    private boolean isLikeItsNights(Run twin) {
        Set<String> telling = new HashSet<>();
        keys.forEach(key -> telling.addAll(wordsOf(key)));
        telling.removeAll(wordsOf(twin.key()));
        return nights.stream()
                .filter(night -> night.profile().replaces() == null)
                .anyMatch(night -> wordsOf(night.key()).stream().anyMatch(telling::contains));
    }

    private static Set<String> wordsOf(String key) {
        Stream<MatchResult> words =
                WORDS.stream().flatMap(word -> word.matcher(key).results());
        return words.map(MatchResult::group).collect(Collectors.toSet());
    }
}
