package reckon.s3;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.InstanceProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.auth.credentials.WebIdentityTokenFileCredentialsProvider;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkServiceException;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileFileSystemSetting;
import software.amazon.awssdk.profiles.ProfileProperty;

/**
 * The keys of the first source that the environment names, in the SDK's usual order. If that source fails, so does the request:
 * a later source would make the node someone else. Without any, requests are anonymous. Safe for any thread.
 */
final class S3Credentials implements AwsCredentialsProvider {
    /** All requests that are under way learn at once that their keys have expired. */
    private static final Duration BETWEEN_RENEWALS = Duration.ofSeconds(1);

    private static final List<String> PROFILES_KEYS = List.of(
            ProfileProperty.AWS_ACCESS_KEY_ID,
            ProfileProperty.ROLE_ARN,
            ProfileProperty.CREDENTIAL_PROCESS,
            ProfileProperty.SSO_ROLE_NAME);

    /** The cause of a request's failure that says nothing of the store. */
    static final class NoKeys extends Exception {
        private static final long serialVersionUID = 1;

        private NoKeys(RuntimeException cause) {
            super(cause);
        }

        static Optional<NoKeys> in(Throwable failure) {
            return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                    .filter(NoKeys.class::isInstance)
                    .map(NoKeys.class::cast)
                    .findFirst();
        }

        /** Whether the source has answered that it will not give any. */
        boolean isRefusal() {
            return getCause() instanceof SdkServiceException answer
                    && answer.statusCode() == HttpStatusCode.FORBIDDEN
                    && !answer.isThrottlingException();
        }
    }

    private record Source(String name, AwsCredentialsProvider provider) {}

    private final S3Settings settings;
    private final Supplier<AwsCredentialsProvider> machinesRole;
    private @Nullable Source source;
    private boolean machineHasRole;
    private long renewedNanos = System.nanoTime() - BETWEEN_RENEWALS.toNanos();
    private volatile boolean anonymous;

    S3Credentials(S3Settings settings) {
        this(settings, () -> InstanceProfileCredentialsProvider.builder().build());
    }

    S3Credentials(S3Settings settings, Supplier<AwsCredentialsProvider> machinesRole) {
        this.settings = settings;
        this.machinesRole = machinesRole;
    }

    @Override
    public AwsCredentials resolveCredentials() {
        Source chosen = source();
        try {
            AwsCredentials found = chosen.provider().resolveCredentials();
            anonymous = found.accessKeyId() == null;
            return found;
        } catch (RuntimeException e) {
            throw SdkClientException.create(chosen.name() + " gave no keys: " + e.getMessage(), new NoKeys(e));
        }
    }

    /** Which may only mean that the machine did not answer when it was asked for its role. */
    boolean isAnonymous() {
        return anonymous;
    }

    /** Nothing says whether a machine has a role, so one that has never answered may still. */
    boolean mayFindRole() {
        return anonymous && settings.asksInstanceMetadata();
    }

    /** A profile's keys do not say when they expire, and a store's clock may be ahead of ours. */
    synchronized void searchAgain() {
        long now = System.nanoTime();
        if (anonymous || now - renewedNanos >= BETWEEN_RENEWALS.toNanos()) {
            renewedNanos = now;
            source = null;
        }
    }

    private synchronized Source source() {
        if (source == null) {
            source = named().or(this::ofMachine)
                    .orElseGet(() -> new Source("nobody", AnonymousCredentialsProvider.create()));
        }
        return source;
    }

    private Optional<Source> named() {
        if (!settings.accessKey().isEmpty()) {
            return Optional.of(new Source("the environment", StaticCredentialsProvider.create(keys())));
        }
        if (isSet(SdkSystemSetting.AWS_WEB_IDENTITY_TOKEN_FILE)) {
            return Optional.of(new Source("the web identity", WebIdentityTokenFileCredentialsProvider.create()));
        }
        String profile = ProfileFileSystemSetting.AWS_PROFILE.getStringValueOrThrow();
        if (hasKeys(profile)) {
            return Optional.of(new Source("the profile " + profile, ProfileCredentialsProvider.create()));
        }
        if (isSet(SdkSystemSetting.AWS_CONTAINER_CREDENTIALS_RELATIVE_URI)
                || isSet(SdkSystemSetting.AWS_CONTAINER_CREDENTIALS_FULL_URI)) {
            return Optional.of(new Source(
                    "the container's role",
                    ContainerCredentialsProvider.builder().build()));
        }
        return Optional.empty();
    }

    private static boolean isSet(SdkSystemSetting setting) {
        return setting.getStringValue().filter(value -> !value.isBlank()).isPresent();
    }

    /** A profile may hold no more than a region. */
    private static boolean hasKeys(String name) {
        try {
            return ProfileFile.defaultProfileFile()
                    .profile(name)
                    .filter(profile -> PROFILES_KEYS.stream().anyMatch(profile.properties()::containsKey))
                    .isPresent();
        } catch (IllegalArgumentException | IllegalStateException malformed) {
            return false;
        }
    }

    private Optional<Source> ofMachine() {
        if (!settings.asksInstanceMetadata()) {
            return Optional.empty();
        }
        AwsCredentialsProvider role = machinesRole.get();
        try {
            if (!machineHasRole) {
                var _ = role.resolveCredentials();
                machineHasRole = true;
            }
            return Optional.of(new Source("the machine's role", role));
        } catch (SdkClientException none) {
            return Optional.empty();
        }
    }

    private AwsCredentials keys() {
        return settings.sessionToken().isEmpty()
                ? AwsBasicCredentials.create(settings.accessKey(), settings.secretKey())
                : AwsSessionCredentials.create(settings.accessKey(), settings.secretKey(), settings.sessionToken());
    }
}
