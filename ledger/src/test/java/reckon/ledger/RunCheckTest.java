package reckon.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import reckon.plan.Json;
import reckon.plan.index.Claims;

class RunCheckTest {
    @Test
    void claimsThatWereBuiltAgainAreNotTheLostOnesWhateverTheTextSays() {
        RunCheck check = new RunCheck("run", 1, "", "bills/id=12/a.parquet is missing", "bills/id=12");

        assertThat(check.foundLost(in("bills/id=12"))).isTrue();
        assertThat(check.foundLost(in("bills/id=1"))).isFalse();
    }

    @Test
    void aRecordWithoutTheFolderCountsForAnyClaimsInFiles() {
        String stored = "{\"runId\": \"run\", \"atMillis\": 1, \"damage\": \"\", \"lostClaims\": \"%s\"}";
        RunCheck lost = Json.TEXT.readValue(stored.formatted("a file is missing"), RunCheck.class);

        assertThat(lost.foundLost(in("bills/id=1"))).isTrue();
        assertThat(lost.foundLost(in(null))).isFalse();
        assertThat(Json.TEXT.readValue(stored.formatted(""), RunCheck.class).foundLost(in("bills/id=1")))
                .isFalse();
    }

    private static Claims in(String folder) {
        return new Claims("bills", List.of(), null, folder, 1);
    }
}
