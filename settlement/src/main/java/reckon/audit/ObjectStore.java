package reckon.audit;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.apache.commons.io.function.IOFunction;
import org.jspecify.annotations.Nullable;
import reckon.plan.ReckonException;
import reckon.s3.S3Address;
import reckon.s3.S3Store;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;

/**
 * A store that speaks S3.
 *
 * @param patience how long each call waits for a store that is down, is overloaded or lacks the bucket
 */
record ObjectStore(S3Store store, Duration patience) implements Store {
    private static final long PAUSE_MILLIS = 2000;
    private static final String FIRST_BYTE = "bytes=0-0";

    @Override
    public void put(Path file, String address) throws IOException {
        var _ = patiently(address, object -> {
            store.upload(file, object);
            return object;
        });
    }

    @Override
    public void put(byte[] bytes, String address) throws IOException {
        var _ = patiently(
                address,
                object -> store.call(
                        "write " + object,
                        client -> client.putObject(
                                it -> it.bucket(object.bucket()).key(object.key()), RequestBody.fromBytes(bytes))));
    }

    /** The answer to HEAD has no body, so it does not tell a missing bucket from a missing object. */
    @Override
    public boolean exists(String address) throws IOException {
        return get(address, FIRST_BYTE, InputStream::readAllBytes);
    }

    @Override
    public Optional<byte[]> read(String address) throws IOException {
        return patiently(address, object -> store.parse(object, InputStream::readAllBytes));
    }

    @Override
    public boolean fetch(String address, Path into) throws IOException {
        return get(address, null, in -> save(in, into));
    }

    @Override
    public void fetch(String address, long position, long bytes, Path into) throws IOException {
        if (!get(address, "bytes=" + position + "-" + (position + bytes - 1), in -> save(in, into))) {
            throw new IOException(address + " is gone");
        }
    }

    @Override
    public List<String> list(String folder) throws IOException {
        return patiently(
                folder,
                object -> store.list(object.bucket(), object.folderPrefix()).stream()
                        .map(listed -> listed.address()
                                .key()
                                .substring(object.folderPrefix().length()))
                        .toList());
    }

    @Override
    public void delete(String address) throws IOException {
        var _ = patiently(address, object -> {
            store.delete(object);
            return object;
        });
    }

    private boolean get(
            String address, @Nullable String range, IOFunction<ResponseInputStream<GetObjectResponse>, ?> reader)
            throws IOException {
        return patiently(
                address,
                object -> store.call("read " + object, client -> {
                    try (ResponseInputStream<GetObjectResponse> in = client.getObject(
                            it -> it.bucket(object.bucket()).key(object.key()).range(range))) {
                        var _ = reader.apply(in);
                        return true;
                    } catch (NoSuchKeyException e) {
                        return false;
                    }
                }));
    }

    private static Path save(ResponseInputStream<GetObjectResponse> in, Path into) throws IOException {
        if (Files.copy(in, into, StandardCopyOption.REPLACE_EXISTING)
                < in.response().contentLength()) {
            throw new EOFException("the answer broke off");
        }
        return into;
    }

    private <R> R patiently(String address, IOFunction<S3Address, R> request) throws IOException {
        long sinceNanos = System.nanoTime();
        while (true) {
            try {
                return request.apply(S3Address.parse(address));
            } catch (ReckonException e) {
                boolean mayPass = e.kind().isTransient() || e.getCause() instanceof NoSuchBucketException;
                if (!mayPass || Patience.hasPassed(patience, sinceNanos)) {
                    throw e;
                }
                System.err.println("waiting for the store: " + e.getMessage());
            }
            Patience.pause(PAUSE_MILLIS);
        }
    }
}
