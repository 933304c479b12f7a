package reckon.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.api.ApiJson;
import reckon.api.PipelineRequest;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

class QuickJsonTest {
    @Test
    void readsAndWritesAsTheMapperDoes() {
        String text = """
                {"a": [1, 5000000000, 123456789012345678901, 0.25, 1e-7, true, null, [], {}], "b\\"": {"c": "ü\\n😀"}}""";
        JsonNode tree = QuickJson.read(text.getBytes(UTF_8));
        assertThat(tree).isEqualTo(ApiJson.MAPPER.readTree(text));
        assertThat(QuickJson.write(tree)).isEqualTo(ApiJson.MAPPER.writeValueAsString(tree));
        assertThat(QuickJson.read(new byte[0]).isMissingNode()).isTrue();
    }

    @Test
    void writesAStatusAsTheMapperDoes() {
        JsonNode none = QuickJson.read("[]".getBytes(UTF_8));
        var node = new ClusterView.Node("w", "worker", null, 7L, "d", false, true, "a disk", false, null);
        var view = new ClusterView(true, null, List.of(node), none, none, none, none, none, null);
        assertThat(QuickJson.write(view)).isEqualTo(ApiJson.MAPPER.writeValueAsString(view));
    }

    @ParameterizedTest
    @ValueSource(strings = {"<html>", "{\"a\": [1", "{\"a\": 1", "{\"a\":"})
    void refusesWhatIsNoJson(String text) {
        assertThatThrownBy(() -> QuickJson.read(text.getBytes(UTF_8))).isInstanceOf(JacksonException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", """
            , "key": "k", "input_on_workers": true, "variables": {"aB": ""}, "expect_files": 2, "without": ["x"],
            "failure_rate": 0.5, "expect": [{"path": "a"}, {"path": "b", "bytes": 3}], "max_rejects": 0,
            "allow_duplicates": true, "last_seen": {"INV": 7}"""})
    void aRequestArrivesAsItWas(String more) {
        var request =
                ApiJson.MAPPER.readValue("{\"sql\": \"s\", \"input\": \"/i\"" + more + "}", PipelineRequest.class);
        assertThat(ApiJson.MAPPER.readValue(QuickJson.write(request), PipelineRequest.class))
                .isEqualTo(request);
    }
}
