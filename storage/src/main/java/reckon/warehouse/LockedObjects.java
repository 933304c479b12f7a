package reckon.warehouse;

import java.io.ByteArrayInputStream;
import java.io.SequenceInputStream;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;
import reckon.s3.S3Address;
import reckon.s3.S3Store;

/**
 * Requests for the few small objects on which every commit depends. While one of its machines hangs, MinIO can keep an
 * object locked long after it has begun to serve other names again. A listing takes no lock. So if a read is late, a
 * listing tells whether the object exists, and whether its ETag is the MD5 of bytes that are known here. Safe for any thread.
 */
final class LockedObjects {
    private static final Duration PATIENCE = Duration.ofMillis(500);
    private static final int MOST_KNOWN = 16;
    private static final int MOST_WRITTEN_BYTES = 4 << 20;
    private static final int MOST_READ_BYTES = 64 << 10;

    private final S3Store store;
    private final SequencedMap<S3Address, byte[]> known = new LinkedHashMap<>(MOST_KNOWN, 1, true);

    LockedObjects(S3Store store) {
        this.store = store;
    }

    boolean create(S3Address object, byte[] bytes) {
        if (bytes.length <= MOST_WRITTEN_BYTES) {
            keep(object, bytes);
        }
        return store.create(object, bytes);
    }

    boolean exists(S3Address object) {
        return orByListing(object, () -> store.head(object).isPresent(), listed -> Optional.of(listed.isPresent()));
    }

    <T> Optional<T> parse(S3Address object, S3Store.Parser<T> parser) {
        byte[] bytes = bytesOf(object);
        if (bytes == null) {
            return store.parse(object, parser);
        }
        return orByListing(
                object,
                () -> store.parse(object, parser),
                listed -> listed.filter(
                                found -> found.version().replace("\"", "").equals(DigestUtils.md5Hex(bytes)))
                        .map(_ -> Optional.of(Uncheck.apply(parser::parse, new ByteArrayInputStream(bytes)))));
    }

    /** For an object that is read again and again. */
    <T> Optional<T> parseAndKeep(S3Address object, S3Store.Parser<T> parser) {
        return parse(object, in -> {
            byte[] start = in.readNBytes(MOST_READ_BYTES);
            if (start.length < MOST_READ_BYTES) {
                keep(object, start);
            }
            return parser.parse(new SequenceInputStream(new ByteArrayInputStream(start), in));
        });
    }

    /** @param conclusion is empty if the listing does not settle it */
    private <T> T orByListing(
            S3Address object, Supplier<T> request, Function<Optional<S3Store.Listed>, Optional<T>> conclusion) {
        CompletableFuture<T> answer = new CompletableFuture<>();
        Thread direct = Thread.startVirtualThread(() -> {
            try {
                answer.complete(request.get());
            } catch (RuntimeException | Error e) {
                answer.completeExceptionally(e);
            }
        });
        Thread listing = Thread.startVirtualThread(() -> {
            try {
                Thread.sleep(PATIENCE);
                conclusion
                        .apply(store.list(object.bucket(), object.key()).stream()
                                .filter(found -> found.address().equals(object))
                                .findFirst())
                        .ifPresent(answer::complete);
            } catch (InterruptedException | RuntimeException e) {
                // The request itself gives the answer.
            }
        });
        try {
            return answer.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        } finally {
            direct.interrupt();
            listing.interrupt();
        }
    }

    private synchronized byte @Nullable [] bytesOf(S3Address object) {
        return known.get(object);
    }

    private synchronized void keep(S3Address object, byte[] bytes) {
        known.put(object, bytes);
        if (known.size() > MOST_KNOWN) {
            known.pollFirstEntry();
        }
    }
}
