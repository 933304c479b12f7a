package reckon.s3;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import reckon.plan.ReckonException;

/**
 * Where the store is and who we are.
 *
 * @param gateways of one store, each of which sees the others' writes at once; empty for AWS itself
 * @param accessKey empty to leave the credentials to the SDK's providers
 * @param sessionToken empty unless the keys are temporary
 * @param asksInstanceMetadata whether those providers include the role of the cloud's machine
 * @param timeout how long a gateway may stay silent before another is tried
 */
public record S3Settings(
        List<URI> gateways,
        String region,
        String accessKey,
        String secretKey,
        String sessionToken,
        boolean asksInstanceMetadata,
        Duration timeout) {
    public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

    /** From the usual AWS variables. The endpoint may be a list, separated by commas. */
    public static S3Settings from(Map<String, String> environment) {
        String region = first(environment, "AWS_REGION", "AWS_DEFAULT_REGION");
        String accessKey = first(environment, "AWS_ACCESS_KEY_ID");
        String secretKey = first(environment, "AWS_SECRET_ACCESS_KEY");
        if (accessKey.isEmpty() != secretKey.isEmpty()) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE, "Set both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or neither");
        }
        List<URI> gateways = Stream.of(first(environment, "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL")
                        .split(","))
                .map(String::strip)
                .filter(endpoint -> !endpoint.isEmpty())
                .map(S3Settings::gateway)
                .toList();
        String metadataDisabled = first(environment, "AWS_EC2_METADATA_DISABLED");
        return new S3Settings(
                gateways,
                region.isEmpty() ? "us-east-1" : region,
                accessKey,
                secretKey,
                first(environment, "AWS_SESSION_TOKEN"),
                // A machine's role is for AWS, and is sent to another endpoint only on request.
                metadataDisabled.isEmpty() ? gateways.isEmpty() : !Boolean.parseBoolean(metadataDisabled),
                DEFAULT_TIMEOUT);
    }

    /** Whether the environment says anything about a store. */
    public boolean namesStore() {
        return !gateways.isEmpty() || !accessKey.isEmpty();
    }

    private static URI gateway(String endpoint) {
        if (!endpoint.matches("https?://[\\w.:/\\[\\]-]+")) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "The S3 endpoint '" + endpoint + "' is not of the form http://host:port or https://host");
        }
        return URI.create(endpoint);
    }

    private static String first(Map<String, String> environment, String... names) {
        return Stream.of(names)
                .map(name -> environment.getOrDefault(name, ""))
                .filter(value -> !value.isBlank())
                .findFirst()
                .orElse("");
    }

    /** Without the secrets. */
    @Override
    public String toString() {
        return "S3 at " + gateways + " in " + region;
    }
}
