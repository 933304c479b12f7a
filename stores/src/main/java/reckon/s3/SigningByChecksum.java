package reckon.s3;

import java.util.concurrent.CompletableFuture;
import software.amazon.awssdk.http.Header;
import software.amazon.awssdk.http.auth.aws.scheme.AwsV4AuthScheme;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.AsyncSignRequest;
import software.amazon.awssdk.http.auth.spi.signer.AsyncSignedRequest;
import software.amazon.awssdk.http.auth.spi.signer.SignRequest;
import software.amazon.awssdk.http.auth.spi.signer.SignedRequest;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.identity.spi.IdentityProvider;
import software.amazon.awssdk.identity.spi.IdentityProviders;

/**
 * Signs a body's MD5 in place of the body. Over plain HTTP the SDK would have both sides compute its SHA-256 too, while a
 * store computes the MD5 anyway, for the ETag, and refuses a body that does not match.
 */
final class SigningByChecksum implements AwsV4AuthScheme, AwsV4HttpSigner {
    private final AwsV4AuthScheme usual = AwsV4AuthScheme.create();

    @Override
    public String schemeId() {
        return usual.schemeId();
    }

    @Override
    public IdentityProvider<AwsCredentialsIdentity> identityProvider(IdentityProviders providers) {
        return usual.identityProvider(providers);
    }

    @Override
    public AwsV4HttpSigner signer() {
        return this;
    }

    @Override
    public SignedRequest sign(SignRequest<? extends AwsCredentialsIdentity> request) {
        if (request.request().firstMatchingHeader(Header.CONTENT_MD5).isEmpty()) {
            return usual.signer().sign(request);
        }
        return usual.signer().sign(withoutBody(request)).toBuilder()
                .payload(request.payload().orElse(null))
                .build();
    }

    private static <T extends AwsCredentialsIdentity> SignRequest<T> withoutBody(SignRequest<T> request) {
        return request.toBuilder()
                .payload(null)
                .putProperty(PAYLOAD_SIGNING_ENABLED, false)
                .build();
    }

    @Override
    public CompletableFuture<AsyncSignedRequest> signAsync(AsyncSignRequest<? extends AwsCredentialsIdentity> request) {
        return usual.signer().signAsync(request);
    }
}
