package reckon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import reckon.api.ApiJson;
import reckon.api.PipelineRequest;

class RunCommandTest {
    private static Optional<String> noteOn(Map<String, String> run) {
        Map<String, String> request = Map.of("sql", "", "input", "/", "deadline", "2027-01-05T06:00:00.123456Z");
        return RunCommand.noteOtherDeadline(
                ApiJson.MAPPER.convertValue(request, PipelineRequest.class), ApiJson.MAPPER.valueToTree(run));
    }

    @Test
    void repeatedKeySaysWhichDeadlineItsRunHas() {
        assertThat(noteOn(Map.of("deadline", "2027-01-05T06:00:00.123Z"))).isEmpty();
        assertThat(noteOn(Map.of("deadline", "2027-01-05T05:00:00Z")).orElseThrow())
                .contains("does not apply", "2027-01-05T05:00:00Z");
        assertThat(noteOn(Map.of()).orElseThrow()).contains("does not apply", "with none");
    }
}
