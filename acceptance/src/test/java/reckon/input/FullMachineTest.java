package reckon.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.known.ExpectedToFail;
import reckon.input.catalog.Catalog;
import reckon.input.format.Sample;
import reckon.input.format.SampleRequest;
import reckon.input.format.Survey;
import reckon.input.site.InputSite;
import reckon.input.site.Inspection;
import reckon.input.site.LocalSite;
import reckon.input.site.RemoteSite;
import reckon.plan.Format;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.SourceSpec;
import reckon.sql.Sql;

/** A known issue of input that lies on the workers' own disks. */
class FullMachineTest {
    @TempDir
    Path root;

    @Test
    void anotherCopyStandsInForThatOfAMachineWhoseDiskIsFull() {
        RunningCluster.rows("COPY (SELECT 20 AS amount, ['a'] AS tags) TO " + Sql.literal(root + "/a.parquet"));
        assertThat(filesBeside(CompletableFuture.completedFuture(Optional.empty())))
                .as("beside a dead one")
                .isOne();

        var full = ReckonException.of("write /tmp/1.parquet", new IOException("No space left on device"));
        Throwable refusal = catchThrowable(() -> filesBeside(CompletableFuture.failedFuture(full)));

        assertThat(Stream.ofNullable(refusal))
                .allMatch(error -> error.toString().contains("No space left"));
        ExpectedToFail.because(
                "the failure of any survey is the run's",
                () -> assertThat(refusal).isNull());
    }

    private int filesBeside(CompletableFuture<Optional<List<Survey>>> answerOfTheFirst) {
        try (LocalSite site = new LocalSite()) {
            RemoteSite sound = new Machine(requests -> CompletableFuture.completedFuture(Optional.of(Lists.map(
                    requests, request -> site.survey(new InputSite.SurveyRequest(root.toString(), request.spec()))))));
            var machines = new TreeMap<>(Map.of("m1", new Machine(_ -> answerOfTheFirst), "m2", sound, "m3", sound));
            try (Catalog catalog = Catalog.onMachines(machines, 1, site, "", "")) {
                return catalog.pin(SourceSpec.inInput(Format.PARQUET, List.of("*.parquet"), new TreeMap<>()))
                        .files()
                        .size();
            }
        }
    }

    private record Machine(Function<List<InputSite.SurveyRequest>, CompletableFuture<Optional<List<Survey>>>> answer)
            implements RemoteSite {
        @Override
        public CompletableFuture<Optional<List<Survey>>> survey(List<InputSite.SurveyRequest> requests) {
            return answer.apply(requests);
        }

        @Override
        public CompletableFuture<Optional<Sample>> sample(SampleRequest request) {
            return CompletableFuture.completedFuture(Optional.empty());
        }

        @Override
        public CompletableFuture<Optional<List<Inspection.Found>>> inspect(Inspection inspection) {
            return CompletableFuture.completedFuture(Optional.of(List.of()));
        }

        @Override
        public boolean sendsHeartbeats() {
            return true;
        }
    }
}
