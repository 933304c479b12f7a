package reckon.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.s3.MockStore.Answer;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.core.exception.SdkClientException;

class S3CredentialsTest {
    private static final String CONTAINER = "aws.containerCredentialsFullUri";
    private static final String PROFILES = "aws.sharedCredentialsFile";
    private static final S3Address OBJECT = new S3Address("bucket", "key");

    private final List<String> tokensSeen = new CopyOnWriteArrayList<>();
    private final List<String> expired = new CopyOnWriteArrayList<>();
    private MockStore server;
    private S3Store store;

    @BeforeEach
    void start() throws IOException {
        server = new MockStore(request -> {
            String token = Objects.toString(request.getRequestHeaders().getFirst("X-Amz-Security-Token"), "none");
            tokensSeen.add(token);
            return token.equals("none")
                    ? Answer.error(403, "AccessDenied")
                    : expired.contains(token) ? Answer.error(400, "ExpiredToken") : Answer.OK;
        });
        store = new S3Store(server.settings());
    }

    @AfterEach
    void stop() {
        server.close();
        List.of(CONTAINER, PROFILES).forEach(System::clearProperty);
    }

    @Test
    void sessionThatNearsItsEndIsRenewedBeforeTheStoreRefusesIt() throws IOException {
        AtomicInteger issued = new AtomicInteger();
        try (MockStore provider = new MockStore(_ -> session("t" + issued.incrementAndGet(), 20))) {
            System.setProperty(CONTAINER, provider.endpoint().toString());
            store.put(OBJECT, new byte[1]);
            expired.addAll(tokensSeen);
            store.put(OBJECT, new byte[1]);
        }
        assertThat(tokensSeen).hasSize(2).doesNotHaveDuplicates();
    }

    @Test
    void expiredTokenIsReadAnewFromItsProfile(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("credentials");
        String profile = "[default]\naws_access_key_id=id\naws_secret_access_key=secret\naws_session_token=";
        System.setProperty(PROFILES, Files.writeString(file, profile + "old").toString());
        store.put(OBJECT, new byte[1]);
        expired.add("old");
        Files.writeString(file, profile + "new");
        store.put(OBJECT, new byte[1]);
        assertThat(tokensSeen).startsWith("old").endsWith("new");
    }

    @Test
    void providerThatWasDownAtFirstDoesNotLeaveTheNodeAnonymous() throws IOException {
        assertThatThrownBy(() -> store.head(OBJECT)).hasMessageContainingAll("s3://bucket/key", "403");
        try (MockStore provider = new MockStore(_ -> session("late", 3_600))) {
            System.setProperty(CONTAINER, provider.endpoint().toString());
            store.put(OBJECT, new byte[1]);
        }
        assertThat(tokensSeen).startsWith("none").endsWith("late");
    }

    @Test
    void aSourceThatIsAwayIsWaitedForAndNoRequestIsAnonymous() throws IOException {
        AtomicInteger asked = new AtomicInteger();
        // The SDK's provider tries six times by itself.
        try (MockStore provider =
                new MockStore(_ -> asked.incrementAndGet() <= 7 ? new Answer(503, "{}") : session("back", 3_600))) {
            System.setProperty(CONTAINER, provider.endpoint().toString());
            store.put(OBJECT, new byte[1]);
        }
        assertThat(tokensSeen).containsExactly("back");
    }

    @Test
    void aSourceThatRefusesIsNamedAtOnce() throws IOException {
        try (MockStore provider = new MockStore(_ -> new Answer(403, "{}"))) {
            System.setProperty(CONTAINER, provider.endpoint().toString());
            assertThatThrownBy(() -> store.put(OBJECT, new byte[1]))
                    .hasMessageContaining("the container's role gave no keys")
                    .matches(S3Store::isForbidden);
        }
        assertThat(tokensSeen).isEmpty();
    }

    @Test
    void aMachineThatHasShownItsRoleNeverBecomesAnonymous() {
        AtomicBoolean isAway = new AtomicBoolean(true);
        S3Credentials credentials = new S3Credentials(
                new S3Settings(List.of(server.endpoint()), "us-east-1", "", "", "", true, S3Settings.DEFAULT_TIMEOUT),
                () -> () -> {
                    if (isAway.get()) {
                        throw SdkClientException.create("no answer");
                    }
                    return AwsBasicCredentials.create("role", "secret");
                });
        assertThat(credentials.resolveCredentials().accessKeyId()).isNull();
        assertThat(credentials.mayFindRole()).isTrue();

        isAway.set(false);
        credentials.searchAgain();
        assertThat(credentials.resolveCredentials().accessKeyId()).isEqualTo("role");

        isAway.set(true);
        credentials.searchAgain();
        assertThatThrownBy(credentials::resolveCredentials).hasMessageContaining("the machine's role gave no keys");
    }

    @Test
    void webIdentityGetsItsSessionFromTheTokenService(@TempDir Path folder) throws IOException {
        String answer = """
                <AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>
                <AccessKeyId>id</AccessKeyId><SecretAccessKey>secret</SecretAccessKey><SessionToken>role</SessionToken>
                <Expiration>%s</Expiration>
                </Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>
                """.formatted(Instant.now().plusSeconds(3_600));
        try (MockStore tokens = new MockStore(_ -> new Answer(200, answer))) {
            var properties = Map.of(
                    "aws.endpointUrlSts",
                    tokens.endpoint().toString(),
                    "aws.region",
                    "us-east-1",
                    "aws.roleArn",
                    "arn:aws:iam::1:role/reckon",
                    "aws.webIdentityTokenFile",
                    Files.writeString(folder.resolve("token"), "jwt").toString());
            properties.forEach(System::setProperty);
            try {
                store.put(OBJECT, new byte[1]);
            } finally {
                properties.keySet().forEach(System::clearProperty);
            }
        }
        assertThat(tokensSeen).containsExactly("role");
    }

    private static Answer session(String token, int seconds) {
        return new Answer(200, """
                {"AccessKeyId": "id", "SecretAccessKey": "secret", "Token": "%s", "Expiration": "%s"}
                """.formatted(token, Instant.now().plusSeconds(seconds)));
    }
}
