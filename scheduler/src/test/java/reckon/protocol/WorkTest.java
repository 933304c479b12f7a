package reckon.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.Format;
import reckon.plan.Pinning;
import reckon.plan.RunSettings;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Split;
import reckon.plan.Stage;
import reckon.plan.StagePlan;

class WorkTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 32, 33, 1000})
    void filesAndSplitsArriveAsTheyWereSent(int count) {
        List<Source.PinnedFile> files = IntStream.range(0, count)
                .mapToObj(file -> new Source.PinnedFile(file + ".csv", file, "f" + file, 7, 2, List.of("m" + file)))
                .toList();
        List<List<Split>> splits = IntStream.range(0, count)
                .mapToObj(file -> List.of(new Split(file, 0, 1), new Split(count - 1 - file, 1, 2)))
                .toList();
        SourceSpec spec = new SourceSpec.Files(Format.CSV, List.of("*.csv"), new TreeMap<>());
        StagePlan plan = new StagePlan(
                List.of(new Source(spec, List.of(), files, Pinning.NONE)),
                List.of(
                        new Stage(0, "scan", count, splits, List.of(), 1),
                        new Stage(1, "rest", 1, List.of(), List.of(), 1)),
                List.of(),
                List.of(),
                List.of());
        Work work = new Work(plan, new RunSettings("run", "/in", "/out", "UTC", new TreeMap<>(), 0));

        assertThat(Work.decode(work.encode())).isEqualTo(work);
    }
}
