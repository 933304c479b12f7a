package reckon.s3;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.io.input.BoundedInputStream;
import org.apache.commons.io.input.ProxyInputStream;
import org.jspecify.annotations.Nullable;
import reckon.plan.ReckonException;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.NoSuchUploadException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;

/** Sends a file in one request, or in parts if it is large, so that a failure repeats only so much. */
final class Uploads {
    static final long PART_BYTES = 128L << 20;
    private static final long SLOWEST_BYTES_PER_MILLI = 2_000;
    private static final int MAX_UPLOADS = 3;
    /** A smaller file is not worth looking for a gateway that is not busy. */
    private static final long LEAST_PROBED_BYTES = 1 << 20;
    /** An upload that sends less than this within the gateways' patience is late. */
    private static final long HEADWAY_BYTES = 4 << 20;
    /** Tells an upload's object from an older one under its key. */
    private static final String MARK = "reckon-upload";

    private final Gateways gateways;
    private final Duration timeout;
    private final long partBytes;

    Uploads(Gateways gateways, Duration timeout, long partBytes) {
        this.gateways = gateways;
        this.timeout = timeout;
        this.partBytes = partBytes;
    }

    /** A socket's time-out covers reads only, so a gateway that stops taking bytes would hold a writer for ever. */
    private AwsRequestOverrideConfiguration deadlineFor(long bytes) {
        return AwsRequestOverrideConfiguration.builder()
                .apiCallAttemptTimeout(timeout.plusMillis(bytes / SLOWEST_BYTES_PER_MILLI))
                .build();
    }

    /** See {@link S3Store#uploadAnew}. A file that goes in parts is not raced, since that would repeat too much. */
    S3Store.Listed uploadAnew(Path file, Supplier<S3Address> names, int turn, BooleanSupplier mayRepeat)
            throws IOException {
        long size = Files.size(file);
        if (size > partBytes) {
            S3Address object = names.get();
            return new S3Store.Listed(object, size, upload(file, object));
        }
        return putAnew(() -> open(file, 0, size), size, names, turn, mayRepeat);
    }

    S3Store.Listed putAnew(
            Supplier<InputStream> content, long size, Supplier<S3Address> names, int turn, BooleanSupplier mayRepeat) {
        Race race = new Race(Gateways.PATIENCE.toNanos(), mayRepeat);
        S3Address first = names.get();
        PutObjectRequest request = request(first, body(content, size)).build();
        AtomicBoolean isFirst = new AtomicBoolean(true);
        return gateways.race(
                "write " + first, size < LEAST_PROBED_BYTES ? turn : gateways.quickestTurn(turn), race, client -> {
                    S3Address object = isFirst.getAndSet(false) ? first : names.get();
                    String version = confirmed(client.putObject(
                                    request.toBuilder().key(object.key()).build(),
                                    body(() -> watched(content.get(), race), size))
                            .eTag());
                    return new S3Store.Listed(object, size, version);
                });
    }

    private static InputStream watched(InputStream body, Race race) {
        return new ProxyInputStream(body) {
            private long bytes;

            @Override
            protected void afterRead(int count) {
                bytes += count;
                race.sentSome();
                if (count < 0 || bytes >= HEADWAY_BYTES) {
                    bytes = 0;
                    race.madeHeadway();
                }
            }
        };
    }

    /** Returns its ETag, as do those below. */
    String upload(Path file, S3Address object) throws IOException {
        long size = Files.size(file);
        if (size <= partBytes) {
            return put(object, body(file, 0, size));
        }
        for (int attempt = 1; ; attempt++) {
            try {
                return uploadInParts(file, size, object);
            } catch (ReckonException e) {
                if (!(e.getCause() instanceof NoSuchUploadException) || attempt == MAX_UPLOADS) {
                    throw new IOException(e);
                }
            }
        }
    }

    String put(S3Address object, RequestBody body) {
        PutObjectRequest request = request(object, body).build();
        return gateways.call(
                "write " + object,
                client -> confirmed(client.putObject(request, body).eTag()));
    }

    /** Only an ETag says that the store has the bytes. A proxy may answer 200 with a page of its own. */
    static String confirmed(@Nullable String version) throws EOFException {
        if (version == null) {
            throw new EOFException("the answer has no ETag");
        }
        return version;
    }

    PutObjectRequest.Builder request(S3Address object, RequestBody body) {
        return PutObjectRequest.builder()
                .bucket(object.bucket())
                .key(object.key())
                .contentMD5(md5(body))
                .overrideConfiguration(deadlineFor(body.optionalContentLength().orElseThrow()));
    }

    private String uploadInParts(Path file, long size, S3Address object) {
        String what = "write " + object;
        Map<String, String> mark = Map.of(MARK, UUID.randomUUID().toString());
        String id = gateways.call(
                what,
                client -> Optional.ofNullable(client.createMultipartUpload(it -> it.bucket(object.bucket())
                                        .key(object.key())
                                        .metadata(mark))
                                .uploadId())
                        .orElseThrow(() -> new EOFException("the answer names no upload")));
        try {
            List<CompletedPart> parts = new ArrayList<>();
            for (long position = 0; position < size; position += partBytes) {
                parts.add(uploadPart(file, object, id, parts.size() + 1, Math.min(partBytes, size - position)));
            }
            return gateways.call(what, client -> {
                try {
                    return confirmed(client.completeMultipartUpload(it -> it.bucket(object.bucket())
                                    .key(object.key())
                                    .uploadId(id)
                                    .multipartUpload(upload -> upload.parts(parts)))
                            .eTag());
                } catch (NoSuchUploadException e) {
                    // So the store also answers the repeat of a request that worked.
                    return withMark(client, object, mark).orElseThrow(() -> e).eTag();
                }
            });
        } catch (ReckonException e) {
            throw abandon(object, id, e);
        }
    }

    private static Optional<HeadObjectResponse> withMark(S3Client client, S3Address object, Map<String, String> mark) {
        try {
            return Optional.of(
                            client.headObject(it -> it.bucket(object.bucket()).key(object.key())))
                    .filter(head -> head.metadata().entrySet().containsAll(mark.entrySet()));
        } catch (NoSuchKeyException e) {
            return Optional.empty();
        }
    }

    private CompletedPart uploadPart(Path file, S3Address object, String id, int number, long length) {
        RequestBody body = body(file, (number - 1) * partBytes, length);
        String md5 = md5(body);
        String version = gateways.call(
                "write part " + number + " of " + object,
                client -> confirmed(client.uploadPart(
                                it -> it.bucket(object.bucket())
                                        .key(object.key())
                                        .uploadId(id)
                                        .partNumber(number)
                                        .contentMD5(md5)
                                        .overrideConfiguration(deadlineFor(length)),
                                body)
                        .eTag()));
        return CompletedPart.builder().partNumber(number).eTag(version).build();
    }

    /** The one checksum that every store checks. A bucket with Object Lock takes nothing without one. */
    private static String md5(RequestBody body) {
        try (InputStream in = body.contentStreamProvider().newStream()) {
            return Base64.getEncoder().encodeToString(DigestUtils.md5(in));
        } catch (IOException e) {
            throw ReckonException.of("read a file for its upload", e);
        }
    }

    private ReckonException abandon(S3Address object, String id, ReckonException failure) {
        try {
            gateways.call(
                    "abandon " + object,
                    client -> client.abortMultipartUpload(
                            it -> it.bucket(object.bucket()).key(object.key()).uploadId(id)));
        } catch (ReckonException e) {
            failure.addSuppressed(e);
        }
        return failure;
    }

    private static RequestBody body(Path file, long position, long length) {
        return body(() -> open(file, position, length), length);
    }

    private static RequestBody body(Supplier<InputStream> content, long length) {
        return RequestBody.fromContentProvider(
                ContentStreamProvider.fromInputStreamSupplier(content), length, "application/octet-stream");
    }

    private static InputStream open(Path file, long position, long length) {
        try {
            InputStream in = Files.newInputStream(file);
            in.skipNBytes(position);
            return new BufferedInputStream(
                    BoundedInputStream.builder()
                            .setInputStream(in)
                            .setMaxCount(length)
                            .get(),
                    1 << 16);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
