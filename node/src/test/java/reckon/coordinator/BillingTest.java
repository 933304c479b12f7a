package reckon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.api.ApiJson;
import reckon.api.PipelineRequest;
import reckon.plan.night.Night;

class BillingTest {
    @Test
    void theClocksDateIsThatOfTheRunsZone(@TempDir Path input) {
        Billing billing = FormerDigestsTest.billingOf(ApiJson.MAPPER.convertValue(
                Map.of(
                        "sql",
                        "CREATE TABLE t AS SELECT current_date AS day;",
                        "input",
                        input.toString(),
                        "time_zone",
                        "Europe/Berlin"),
                PipelineRequest.class));
        Night late = night(billing, "2027-01-05T02:00:00Z");
        assertThat(night(billing, "2027-01-05T22:30:00Z").selectsAs(late)).isTrue();
        assertThat(night(billing, "2027-01-05T23:30:00Z").selectsAs(late)).isFalse();
    }

    private static Night night(Billing billing, String time) {
        return billing.night(Instant.parse(time), UnaryOperator.identity(), "");
    }
}
