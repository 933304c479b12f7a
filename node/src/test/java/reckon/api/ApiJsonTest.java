package reckon.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.JacksonException;

class ApiJsonTest {
    private static PipelineRequest with(String field, String value) {
        return ApiJson.MAPPER.readValue(
                "{\"sql\": \"\", \"input\": \"/in\", \"%s\": %s}".formatted(field, value), PipelineRequest.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"-1", "0", "1", "1.0", "\"true\"", "\"null\"", "\"\"", "[true]", "[]", "{}"})
    void aSwitchIsTrueOrFalse(String value) {
        for (String field : List.of("allow_duplicates", "dry_run", "input_on_workers")) {
            assertThat(with(field, "true")).isNotEqualTo(with(field, "false"));
            assertThatThrownBy(() -> with(field, value)).isInstanceOf(JacksonException.class);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"null\"", "\"3\"", "\" \"", "true", "3.0", "[3]", "[]"})
    void aCountIsAnInteger(String value) {
        for (String field : List.of("expect_files", "max_rejects")) {
            assertThat(with(field, "3")).isNotEqualTo(with(field, "null"));
            assertThatThrownBy(() -> with(field, value)).isInstanceOf(JacksonException.class);
        }
        assertThatThrownBy(() -> with("expect", "[{\"path\": \"a\", \"bytes\": " + value + "}]"))
                .isInstanceOf(JacksonException.class);
    }
}
