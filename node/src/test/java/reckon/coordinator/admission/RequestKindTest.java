package reckon.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.ledger.Run;
import reckon.plan.published.RunProfile;

class RequestKindTest {
    @ParameterizedTest
    @CsvSource({
        "QUEUED,    planned,   Repeated",
        "RUNNING,   planned,   Repeated",
        "COMMITTED, planned,   Repeated",
        "PUBLISHED, planned,   Repeated",
        "VOID,      planned,   Repeated",
        "TRIED,     planned,   Repeated",
        "FAILED,    planned,   New",
        "QUEUED,    unplanned, Waiting",
        "FAILED,    unplanned, New",
        "QUEUED,    format 1,  Repeated",
        "PUBLISHED, format 1,  Repeated"
    })
    void theKeysLatestRunDecides(Run.State state, String plan, String kind) {
        assertThat(kindWith("a", state, plan).getClass().getSimpleName()).isEqualTo(kind);
    }

    @Test
    void aKeyWithoutARunIsNewLikeOneWhoseRunHasFailed() {
        assertThat(RequestKind.of(Optional.empty())).isEqualTo(kindWith("a", Run.State.FAILED, "planned"));
    }

    @Test
    void theKindOutlastsItsRunsProgressButNotItsRun() {
        assertThat(kindWith("a", Run.State.QUEUED, "planned"))
                .isEqualTo(kindWith("a", Run.State.PUBLISHED, "planned"))
                .isNotEqualTo(kindWith("b", Run.State.QUEUED, "planned"))
                .isNotEqualTo(kindWith("a", Run.State.QUEUED, "unplanned"));
    }

    private static RequestKind kindWith(String id, Run.State state, String plan) {
        RunProfile profile = plan.equals("format 1")
                ? RunProfile.UNRECORDED
                : new RunProfile(plan.equals("planned"), List.of(), List.of("*/*/*.parquet"), null);
        var result = new Run.Result(new TreeMap<>(), "", "", false);
        return RequestKind.of(
                Optional.of(new Run(id, "night", "", false, 0, 0, state, 0, 0, result, profile, null, null)));
    }
}
