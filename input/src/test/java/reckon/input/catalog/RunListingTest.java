package reckon.input.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.plan.ReckonException.Kind.DATA;

import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.input.Input;
import reckon.input.InputFixture;
import reckon.plan.Lists;
import reckon.plan.Source;

/** All sources and plans of a run see the same files. */
class RunListingTest extends InputFixture {
    private Catalog catalog() {
        return Catalog.shared(input.site, input.root.toString(), "");
    }

    private static List<String> pathsOf(Source source) {
        return Lists.map(source.files(), Source.PinnedFile::path);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ev/*.parquet", "ev", "e?/**"})
    void aFileThatArrivesBetweenTwoSourcesIsLeftOutOfBoth(String glob) throws Exception {
        input.copy("SELECT 9 AS kg", "ev/kiel.parquet");
        try (Catalog catalog = catalog()) {
            catalog.pin(Input.spec("ev/*.parquet"));
            input.copy("SELECT 5.5::DOUBLE AS kg", "ev/ulm.parquet");
            input.write("ev/half.parquet", "PAR1");
            Source second = catalog.pin(Input.spec(glob, "union_by_name", "true"));
            assertThat(pathsOf(second)).containsExactly("ev/kiel.parquet");
            assertThat(Input.schema(second)).containsExactly("kg INTEGER");
        }
    }

    @Test
    void aSourceKeepsTheFilesThatNoOtherHasLookedFor() throws Exception {
        List<String> all = List.of("ev/day=1/a.csv", "ev/day=1/b.csv", "ev/day=10/a.csv");
        for (String path : all) {
            input.write(path, "id\n1\n");
        }
        try (Catalog catalog = catalog()) {
            catalog.files(Input.spec("ev/*/a.csv")).keepToFolders(Optional.of(List.of("ev/day=1")), List.of());
            assertThat(pathsOf(catalog.pin(Input.spec("ev/*/a.csv")))).containsExactly("ev/day=1/a.csv");
            assertThat(pathsOf(catalog.pin(Input.spec("ev/*/*.csv")))).isEqualTo(all);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFileThatChangesOrGoesBetweenTwoSourcesRefusesTheRun(boolean goes) throws Exception {
        input.write("a.csv", "id\n1\n");
        input.write("b.csv", "id\n2\n");
        try (Catalog catalog = catalog()) {
            catalog.pin(Input.spec("*.csv"));
            input.write("b.csv", "id\n3\n");
            if (goes) {
                Files.delete(input.root.resolve("b.csv"));
            }
            assertFails(DATA, () -> catalog.pin(Input.spec("?.csv")), "b.csv has changed or gone");
        }
    }

    @Test
    void aLaterPlanNeitherOpensNorJudgesWhatCameSince() throws Exception {
        input.copy("SELECT 9 AS kg", "ev/kiel.parquet");
        input.copy("SELECT 5.5::DOUBLE AS kg", "ev/ulm.parquet");
        input.write("ev/hof.parquet._COPYING_", "PAR1");
        Files.createSymbolicLink(input.root.resolve("ev/out"), input.root.getParent());
        try (Catalog catalog = catalog()) {
            catalog.input().keepTo(Set.of("ev/kiel.parquet"));
            assertThat(Input.schema(catalog.pin(Input.spec("ev")))).containsExactly("kg INTEGER");
            assertThat(Input.schema(catalog.pin(Input.spec("ev/*.parquet")))).containsExactly("kg INTEGER");
        }
    }
}
