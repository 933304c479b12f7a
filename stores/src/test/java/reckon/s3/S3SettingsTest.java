package reckon.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class S3SettingsTest {
    @Test
    void readsTheUsualVariablesAndAListOfGateways() {
        S3Settings settings = S3Settings.from(Map.of(
                "AWS_ENDPOINT_URL", "http://127.0.0.1:1",
                "AWS_ENDPOINT_URL_S3", "http://127.0.0.1:2, http://127.0.0.1:3",
                "AWS_DEFAULT_REGION", "eu-west-2",
                "AWS_ACCESS_KEY_ID", "id",
                "AWS_SECRET_ACCESS_KEY", "hidden"));
        List<URI> gateways = List.of(URI.create("http://127.0.0.1:2"), URI.create("http://127.0.0.1:3"));
        assertThat(settings)
                .isEqualTo(
                        new S3Settings(gateways, "eu-west-2", "id", "hidden", "", false, S3Settings.DEFAULT_TIMEOUT));
        assertThat(settings.toString()).doesNotContain("hidden");
    }

    @Test
    void refusesHalfACredentialAndAnEndpointWithoutAScheme() {
        assertThatThrownBy(() -> S3Settings.from(Map.of("AWS_ACCESS_KEY_ID", "id")))
                .hasMessageContaining("AWS_SECRET_ACCESS_KEY");
        assertThatThrownBy(() -> S3Settings.from(Map.of("AWS_ENDPOINT_URL", "127.0.0.1:9000")))
                .hasMessageContaining("127.0.0.1:9000");
    }

    @Test
    void instanceMetadataIsForAwsItselfUnlessTheEnvironmentSaysOtherwise() {
        String off = "AWS_EC2_METADATA_DISABLED";
        String endpoint = "AWS_ENDPOINT_URL";
        assertThat(List.of(Map.<String, String>of(), Map.of(endpoint, "http://127.0.0.1:1", off, "false")))
                .allMatch(environment -> S3Settings.from(environment).asksInstanceMetadata());
        assertThat(List.of(Map.of(off, "true"), Map.of(endpoint, "http://127.0.0.1:1")))
                .noneMatch(environment -> S3Settings.from(environment).asksInstanceMetadata());
    }

    @Test
    void testsAndTheirChildProcessesNeverAskTheInstanceMetadata() {
        assertThat(new ProcessBuilder().environment()).containsEntry("AWS_EC2_METADATA_DISABLED", "true");
    }

    @Test
    void parsesAddresses() {
        assertThat(S3Address.parse("s3://bucket/a/b c/")).isEqualTo(new S3Address("bucket", "a/b c"));
        assertThat(S3Address.parse("s3://bucket").resolve("x")).hasToString("s3://bucket/x");
        assertThatThrownBy(() -> S3Address.parse("s3:///x")).hasMessageContaining("s3://bucket/prefix");
    }
}
