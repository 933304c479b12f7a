package reckon.input.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reckon.plan.Lists;
import reckon.plan.Source.PinnedFile;

class CopyNamesTest {
    private static final List<String> WORDS = List.of("a", "b", "ab", "1", "01", "ü");

    @Test
    void theHashesFindJustTheNamesThatHaveAnothersWordsAndMoreInOnePlace() {
        Random random = new Random(5);
        List<List<String>> names = Stream.generate(() -> random.ints(1 + random.nextInt(12), 0, WORDS.size())
                        .mapToObj(WORDS::get)
                        .toList())
                .distinct()
                .limit(600)
                .toList();
        Set<String> expected = new HashSet<>();
        for (List<String> shorter : names) {
            names.stream()
                    .filter(longer -> longer.size() > shorter.size() && holds(longer, shorter))
                    .forEach(longer -> expected.add(String.join("-", shorter) + " " + String.join("-", longer)));
        }

        List<PinnedFile> files =
                Lists.map(names, name -> new PinnedFile(String.join("-", name), 1, "", 1, 1, List.of()));
        assertThat(new HashSet<>(Lists.map(
                        CopyNames.among(files, PinnedFile::path, List::of),
                        pair -> pair.original().path() + " " + pair.copy().path())))
                .hasSizeGreaterThan(1000)
                .isEqualTo(expected);
    }

    private static boolean holds(List<String> longer, List<String> shorter) {
        return IntStream.rangeClosed(0, shorter.size())
                .anyMatch(at -> longer.subList(0, at).equals(shorter.subList(0, at))
                        && longer.subList(longer.size() - shorter.size() + at, longer.size())
                                .equals(shorter.subList(at, shorter.size())));
    }
}
