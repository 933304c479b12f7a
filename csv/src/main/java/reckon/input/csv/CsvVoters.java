package reckon.input.csv;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import reckon.input.format.AgreedFile;
import reckon.input.format.Layout;

/**
 * Chooses the CSV files whose values decide the types: a few, and one of each dialect. A file that is chosen among all
 * of a source's is also chosen among those of each site that holds it, so the types do not depend on where files lie.
 */
public final class CsvVoters {
    static final int COUNT = 8;

    private static final long SCATTER = 0x9E3779B97F4A7C15L;

    private static final Comparator<String> ORDER = Comparator.<String>comparingLong(path -> path.hashCode() * SCATTER)
            .thenComparing(Comparator.naturalOrder());

    /** Some files have only a header. */
    private static final int SPARE = 3;

    private CsvVoters() {}

    /** By a column's key, what the voters of a whole source found. Those that each site had besides do not count. */
    public static Map<String, List<Layout.Field>> votesOf(List<AgreedFile> files) {
        return among(
                        files,
                        file -> file.file().path(),
                        AgreedFile::hasRows,
                        file -> CsvDialect.of(file.layout()),
                        _ -> true)
                .stream()
                .flatMap(voter -> voter.layout().fields().stream())
                .collect(Collectors.groupingBy(field -> Layout.keyOf(field.name())));
    }

    /** If {@link #COUNT} of these have records, no other file votes except as the first of its dialect. */
    static Set<String> likely(List<String> paths) {
        return paths.stream().sorted(ORDER).limit(COUNT + SPARE).collect(Collectors.toSet());
    }

    static <T> List<T> among(
            List<T> files,
            Function<T, String> path,
            Predicate<T> hasRecords,
            Function<T, CsvDialect> dialect,
            Predicate<T> isLikely) {
        Comparator<T> order =
                Comparator.<T, Boolean>comparing(file -> !hasRecords.test(file)).thenComparing(path, ORDER);
        List<T> sorted = files.stream().sorted(order).toList();
        Set<CsvDialect> seen = new HashSet<>();
        List<T> voters = new ArrayList<>();
        for (T file : sorted) {
            if (seen.add(dialect.apply(file)) || (voters.size() < COUNT && isLikely.test(file))) {
                voters.add(file);
            }
        }
        return voters;
    }
}
