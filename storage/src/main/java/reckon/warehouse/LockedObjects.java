package reckon.warehouse;

import java.io.ByteArrayInputStream;
import java.io.SequenceInputStream;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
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
        return orIfLate(
                () -> store.head(object).isPresent(),
                answer -> answer.accept(listed(object).isPresent()));
    }

    /** For a name that is yet to be written. A gateway that dies as it reads one leaves it locked for a minute or two. */
    boolean isFree(S3Address object) {
        return orIfLate(
                () -> listed(object).isEmpty(),
                answer -> answer.accept(store.head(object).isEmpty()));
    }

    <T> Optional<T> parse(S3Address object, S3Store.Parser<T> parser) {
        byte[] bytes = bytesOf(object);
        if (bytes == null) {
            return store.parse(object, parser);
        }
        return orIfLate(() -> store.parse(object, parser), answer -> {
            if (listed(object)
                    .filter(found -> found.version().replace("\"", "").equals(DigestUtils.md5Hex(bytes)))
                    .isPresent()) {
                answer.accept(Optional.of(Uncheck.apply(parser::parse, new ByteArrayInputStream(bytes))));
            }
        });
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

    private Optional<S3Store.Listed> listed(S3Address object) {
        return store.list(object.bucket(), object.key()).stream()
                .filter(found -> found.address().equals(object))
                .findFirst();
    }

    /** @param detour gives the answer if it can */
    private static <T> T orIfLate(Supplier<T> request, Consumer<Consumer<T>> detour) {
        CompletableFuture<T> answer = new CompletableFuture<>();
        Thread direct = Thread.startVirtualThread(() -> {
            try {
                answer.complete(request.get());
            } catch (RuntimeException | Error e) {
                answer.completeExceptionally(e);
            }
        });
        Thread second = Thread.startVirtualThread(() -> {
            try {
                Thread.sleep(PATIENCE);
                detour.accept(answer::complete);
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
            second.interrupt();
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
