package reckon.sample;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reckon.plan.Format;
import reckon.plan.Lists;
import reckon.plan.Pinning;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Type;

class EarlySamplesTest {
    private static final String SQL = "CREATE TABLE t AS SELECT A, \"b\" FROM 'f.parquet' -- not c";

    private final Queue<String> taken = new ConcurrentLinkedQueue<>();

    @Test
    void aRightGuessIsTheOnlySample() {
        assertThat(sampleOf("a", "b")).containsExactly(Path.of("ab"));
        assertThat(taken).containsExactly("ab");
    }

    @Test
    void aWrongGuessIsNotUsed() {
        assertThat(sampleOf("a", "b", "c")).containsExactly(Path.of("abc"));
        assertThat(taken).containsExactlyInAnyOrder("ab", "abc");
    }

    @Test
    void aFailureCountsOnlyIfTheSampleIsNeeded() {
        var failure = new ReckonException(ReckonException.Kind.DATA, "unreadable");
        try (var samples = new EarlySamples<>(SQL, _ -> {
            throw failure;
        })) {
            var _ = samples.begin(source("a"));
            assertThatThrownBy(() -> samples.of(source("a"))).isSameAs(failure);
        }
    }

    private List<Path> sampleOf(String... read) {
        try (var samples = new EarlySamples<>(SQL, this::take)) {
            var _ = samples.begin(source("a", "b", "c"));
            return samples.of(source(read));
        }
    }

    private List<Path> take(Source source) {
        String names = String.join("", Lists.map(source.fields(), Source.Field::name));
        taken.add(names);
        return List.of(Path.of(names));
    }

    private static Source source(String... fields) {
        return new Source(
                new SourceSpec.Files(Format.PARQUET, List.of("f.parquet"), new TreeMap<>()),
                Stream.of(fields)
                        .map(name -> new Source.Field(name, Type.BIGINT, 0))
                        .toList(),
                List.of(),
                Pinning.NONE);
    }
}
