package reckon.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;

/** Signature version 4 of a GET without a query, as the SDK makes it with far more code to compile. Safe for any thread. */
final class ReadSigner {
    private static final String ALGORITHM = "AWS4-HMAC-SHA256";
    private static final String NO_BODY = "UNSIGNED-PAYLOAD";
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);

    /** It lasts a day. */
    private record Key(AwsCredentials credentials, String scope, byte[] bytes) {}

    private record Second(long sinceEpoch, String text) {}

    private final String region;
    private volatile Second second = new Second(0, TIME.format(Instant.EPOCH));
    private volatile @Nullable Key latest;

    ReadSigner(String region) {
        this.region = region;
    }

    /**
     * Returns all headers of the request.
     *
     * @param path encoded
     * @param given by their names in lower case, with the host
     */
    SortedMap<String, String> sign(String path, Map<String, String> given, AwsCredentials credentials, Instant now) {
        SortedMap<String, String> headers = new TreeMap<>(given);
        if (credentials.accessKeyId() == null) {
            return headers;
        }
        String time = textOf(now);
        headers.put("x-amz-content-sha256", NO_BODY);
        headers.put("x-amz-date", time);
        if (credentials instanceof AwsSessionCredentials session) {
            headers.put("x-amz-security-token", session.sessionToken());
        }
        StringBuilder lines = new StringBuilder();
        headers.forEach(
                (name, value) -> lines.append(name).append(':').append(value).append('\n'));
        String names = String.join(";", headers.keySet());
        String request = String.join("\n", "GET", path, "", lines, names, NO_BODY);
        String scope = String.join("/", time.substring(0, time.indexOf('T')), region, "s3", "aws4_request");
        try {
            String digest = HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256").digest(request.getBytes(UTF_8)));
            byte[] signature = mac(keyOf(credentials, scope), String.join("\n", ALGORITHM, time, scope, digest));
            headers.put(
                    "authorization",
                    ALGORITHM + " Credential=" + credentials.accessKeyId() + "/" + scope + ", SignedHeaders=" + names
                            + ", Signature=" + HexFormat.of().formatHex(signature));
            return headers;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Every JDK has SHA-256", e);
        }
    }

    private String textOf(Instant now) {
        Second known = second;
        if (known.sinceEpoch() != now.getEpochSecond()) {
            known = new Second(now.getEpochSecond(), TIME.format(now));
            second = known;
        }
        return known.text();
    }

    private byte[] keyOf(AwsCredentials credentials, String scope) throws GeneralSecurityException {
        Key key = latest;
        if (key == null || !key.scope().equals(scope) || !key.credentials().equals(credentials)) {
            byte[] bytes = ("AWS4" + credentials.secretAccessKey()).getBytes(UTF_8);
            for (String part : scope.split("/", -1)) {
                bytes = mac(bytes, part);
            }
            key = new Key(credentials, scope, bytes);
            latest = key;
        }
        return key.bytes();
    }

    private static byte[] mac(byte[] key, String text) throws GeneralSecurityException {
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec(key, mac.getAlgorithm()));
        return mac.doFinal(text.getBytes(UTF_8));
    }
}
