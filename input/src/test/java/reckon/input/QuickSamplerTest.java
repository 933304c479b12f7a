package reckon.input;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.columns.Batches;
import reckon.columns.Pages;
import reckon.input.catalog.Catalog;
import reckon.input.format.Sample;
import reckon.input.scan.Sampling;
import reckon.plan.Lists;
import reckon.plan.Source;

class QuickSamplerTest extends InputFixture {
    @ParameterizedTest
    @ValueSource(ints = {9_000, 50_000})
    void aWorkerTakesTheRowsThatTheLeaderWould(int rows) throws Exception {
        input.copy(
                "SELECT i, nullif('w' || i % 9, 'w3') AS word, md5(i::VARCHAR) AS text, (i / 8)::DECIMAL(12, 2) AS price,"
                        + " DATE '2020-01-01' + (i // 99)::INT AS day FROM range(" + rows + ") t(i)",
                "a.parquet",
                "ROW_GROUP_SIZE 4096");
        Source source = input.pin("a.parquet");
        List<Sample> samples = onWorker(source);

        assertThat(samples).allMatch(sample -> sample.form() == Sample.Form.PAGE);
        assertThat(samples.getFirst().bounds()).containsEntry("i", List.of(0L, rows - 1L));
        try (Catalog catalog = Catalog.shared(input.site, input.root.toString(), "")) {
            Input.assertSameRows(
                    Input.rows(Batches.stream(Lists.map(samples, sample -> Pages.decode(sample.rows())))),
                    input.sampleRows(catalog, source));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"repeat('x', 20000)", "[range]"})
    void longOrNestedValuesAreLeftToDuckDb(String value) throws Exception {
        input.copy("SELECT " + value + " AS v FROM range(1000)", "a.parquet");

        assertThat(onWorker(input.pin("a.parquet"))).extracting(Sample::form).containsOnly(Sample.Form.PARQUET);
    }

    private List<Sample> onWorker(Source source) {
        return Lists.map(Sampling.requests(input.root.toString(), source, 1), input.site::sampleOnWorker);
    }
}
