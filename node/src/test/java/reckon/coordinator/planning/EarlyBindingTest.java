package reckon.coordinator.planning;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.input.catalog.Catalog;
import reckon.input.format.Sample;
import reckon.input.format.SampleRequest;
import reckon.input.format.Survey;
import reckon.input.site.InputSite;
import reckon.input.site.Inspection;
import reckon.input.site.LocalSite;
import reckon.input.store.Store;
import reckon.plan.Pipeline;
import reckon.plan.SourceSpec;
import reckon.sql.bind.BindSettings;
import reckon.sql.bind.Binder;

class EarlyBindingTest {
    @TempDir
    Path input;

    private int bindings;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            id + 1 | id       | 2   | 1
            id + 1 | id       | 2.5 | 2
            *      | id,other | 2,3 | 2
            other  | id,other | 2,3 | 2
            """)
    void theOutcomeIsThatOfAllFiles(String select, String header, String value, int expectedBindings)
            throws IOException {
        Files.writeString(input.resolve("b.csv"), header + "\n" + value + "\n");
        Pipeline early = bind(select, true);
        assertThat(bindings).isEqualTo(expectedBindings);
        assertThat(early).isEqualTo(bind(select, false));
        assertThat(early.sources().getFirst().files()).hasSize(2);
    }

    @Test
    void aMistakeIsFoundOnce() {
        assertThatThrownBy(() -> bind("misspelt", true)).hasMessageContainingAll("p.sql:1", "misspelt");
        assertThat(bindings).isOne();
    }

    @Test
    void aBrokenFileComesBeforeAMistake() throws IOException {
        Files.writeString(input.resolve("b.csv.gz"), "no gzip");
        assertThatThrownBy(() -> bind("misspelt", true)).hasMessageContainingAll("p.sql:1", "b.csv.gz");
    }

    private Pipeline bind(String select, boolean early) throws IOException {
        Files.writeString(input.resolve("a.csv"), "id\n1\n");
        Files.setLastModifiedTime(input.resolve("a.csv"), FileTime.fromMillis(1));
        String sql = "CREATE TABLE t AS SELECT " + select + " FROM read_csv('*.csv*', union_by_name = true)";
        var settings = new BindSettings(new TreeMap<>(), Instant.EPOCH, "UTC");
        CompletableFuture<Boolean> bound = new CompletableFuture<>();
        FolderPruning.Binding plain = (foresee, sources) -> {
            try {
                bindings++;
                return Binder.bind("p.sql", sql, settings, foresee, sources);
            } finally {
                bound.complete(true);
            }
        };
        try (LocalSite site = new LocalSite();
                Catalog catalog = Catalog.shared(early ? new SlowSite(site, bound) : site, input.toString(), "")) {
            return (early ? new EarlyBinding(catalog, source -> source, plain) : plain)
                    .bind(catalog::foresee, catalog::pin);
        }
    }

    /** Its survey ends only after the first binding. */
    private record SlowSite(LocalSite site, CompletableFuture<Boolean> bound) implements InputSite {
        @Override
        public Survey survey(SurveyRequest request, Consumer<Survey> onFirst) {
            SourceSpec all = request.spec();
            onFirst.accept(survey(new SurveyRequest(
                    request.root(), new SourceSpec.Files(all.format(), List.of("a.csv"), all.options()))));
            bound.join();
            return survey(request);
        }

        @Override
        public Survey survey(SurveyRequest request) {
            return site.survey(request);
        }

        @Override
        public Store.Level levelOf(String root, SourceSpec spec, String folder) {
            return site.levelOf(root, spec, folder);
        }

        @Override
        public Sample sample(SampleRequest request) {
            return site.sample(request);
        }

        @Override
        public List<Inspection.Found> inspect(Inspection inspection) {
            return site.inspect(inspection);
        }
    }
}
