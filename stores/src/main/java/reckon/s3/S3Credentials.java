package reckon.s3;

import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.InstanceProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.auth.credentials.WebIdentityTokenFileCredentialsProvider;

/**
 * The keys of the settings, or else those of the SDK's providers in its usual order, which renew them before they
 * expire. Without any, requests are anonymous. Safe for any thread.
 */
final class S3Credentials implements AwsCredentialsProvider {
    private final S3Settings settings;
    private @Nullable AwsCredentialsProvider source;
    private volatile boolean anonymous;

    S3Credentials(S3Settings settings) {
        this.settings = settings;
    }

    @Override
    public AwsCredentials resolveCredentials() {
        AwsCredentials found = source().resolveCredentials();
        anonymous = found.accessKeyId() == null;
        return found;
    }

    /** Which may only mean that a provider did not answer when it was first asked. */
    boolean isAnonymous() {
        return anonymous;
    }

    /** A profile's keys do not say when they expire, and a store's clock may be ahead of ours. */
    synchronized void searchAgain() {
        source = null;
    }

    private synchronized AwsCredentialsProvider source() {
        if (source == null) {
            source = settings.accessKey().isEmpty() ? providers() : StaticCredentialsProvider.create(keys());
        }
        return source;
    }

    private AwsCredentials keys() {
        return settings.sessionToken().isEmpty()
                ? AwsBasicCredentials.create(settings.accessKey(), settings.secretKey())
                : AwsSessionCredentials.create(settings.accessKey(), settings.secretKey(), settings.sessionToken());
    }

    private AwsCredentialsProvider providers() {
        AwsCredentialsProviderChain.Builder chain = AwsCredentialsProviderChain.builder()
                .credentialsProviders(
                        WebIdentityTokenFileCredentialsProvider.create(),
                        ProfileCredentialsProvider.create(),
                        ContainerCredentialsProvider.builder().build());
        if (settings.asksInstanceMetadata()) {
            chain.addCredentialsProvider(InstanceProfileCredentialsProvider.create());
        }
        return chain.addCredentialsProvider(AnonymousCredentialsProvider.create())
                .build();
    }
}
