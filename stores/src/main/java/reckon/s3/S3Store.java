package reckon.s3;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.apache.commons.io.function.IOFunction;
import org.jspecify.annotations.Nullable;
import reckon.plan.ReckonException;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkServiceException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CopyObjectResult;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * An object store. Any thread may call. Calls block, survive throttling, time-outs and lost gateways, and fail by a
 * {@link ReckonException}: transient if they gave up, and of the kind DATA if the store refused.
 */
public final class S3Store {
    private static final int SHORT_PAGE = 32;
    private static final int NOT_FOUND = 404;
    private static final int PRECONDITION_FAILED = 412;
    private static final int RANGE_NOT_SATISFIABLE = 416;
    private static final String GONE = " was changed or deleted";

    /** It may be sent more than once, and must read all that it needs of the answer before it returns. */
    public interface Request<T> {
        T send(S3Client client) throws IOException;
    }

    public interface Parser<T> {
        T parse(InputStream in) throws IOException;
    }

    /** @param version the object's ETag */
    public record Listed(S3Address address, long bytes, String version) {}

    /** @param next the token of the page after it, if there is one */
    record Page(
            List<Listed> objects,
            List<String> folders,
            @Nullable String next) {}

    private static @Nullable S3Store shared;

    private final Gateways gateways;
    private final Uploads uploads;

    public S3Store(S3Settings settings) {
        this(new Gateways(settings), settings.timeout());
    }

    S3Store(Gateways gateways, Duration timeout) {
        this.gateways = gateways;
        this.uploads = new Uploads(gateways, timeout, Uploads.PART_BYTES);
    }

    /** The store that this process's environment names. */
    public static synchronized S3Store shared() {
        if (shared == null) {
            shared = new S3Store(S3Settings.from(System.getenv()));
        }
        return shared;
    }

    /**
     * So that the first read or upload does not wait for the SDK to be loaded and compiled. Nothing leaves the machine.
     *
     * @param own has a certificate, and trusts that
     */
    public void warmUp(Supplier<SSLContext> own, BooleanSupplier stopped) {
        try {
            gateways.prepare();
            StoreRehearsal.run(gateways.speakTls() ? own.get() : null, stopped);
        } catch (IOException e) {
            throw ReckonException.of("rehearse requests to the store", e);
        }
    }

    /** The quick part of {@link #warmUp}: it only loads the code, with one request of each kind. */
    public void load() {
        try {
            gateways.prepare();
            StoreRehearsal.run(null, () -> true);
        } catch (IOException e) {
            throw ReckonException.of("rehearse requests to the store", e);
        }
    }

    public int gatewayCount() {
        return gateways.count();
    }

    /** @param what completes the sentence "Cannot ..." */
    public <T> T call(String what, Request<T> request) {
        return gateways.call(what, request);
    }

    /** Every object whose key starts with the prefix. */
    public List<Listed> list(String bucket, String prefix) {
        return objectsOf(listing(bucket, prefix));
    }

    /** Those of them that follow a key. */
    public List<Listed> listFrom(String bucket, String prefix, String afterKey) {
        return objectsOf(listing(bucket, prefix).startAfter(afterKey));
    }

    /** See {@link WideListing}, also for what the action must expect. */
    public void forEach(String bucket, String prefix, Consumer<Listed> action) {
        try {
            new WideListing(request -> page(bucket, request), action).list(prefix);
        } catch (ReckonException e) {
            if (!(e.getCause() instanceof S3Exception refusal && refusal.statusCode() == HttpStatusCode.BAD_REQUEST)) {
                throw e;
            }
            // A directory bucket lists only whole folders.
            list(bucket, prefix.substring(0, prefix.lastIndexOf('/') + 1)).stream()
                    .filter(object -> object.address().key().startsWith(prefix))
                    .forEach(action);
        }
    }

    private Page page(String bucket, WideListing.Request request) {
        return ask(listing(bucket, request.prefix())
                .startAfter(request.after())
                .continuationToken(request.token())
                .delimiter(request.isShallow() ? "/" : null));
    }

    /** One request for the objects that follow a key, so that several parts of a known range can be listed at once. */
    public List<Listed> listAfter(S3Address folder, String key, int atMost) {
        return ask(listing(folder.bucket(), folder.folderPrefix())
                        .startAfter(key)
                        .maxKeys(atMost))
                .objects();
    }

    /** Whether the store or the source of keys refused this process, which says nothing of another machine's. */
    public static boolean isForbidden(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .anyMatch(cause -> cause instanceof SdkServiceException refusal
                        && refusal.statusCode() == HttpStatusCode.FORBIDDEN);
    }

    /** Whether the store says that the object is gone, has changed or is shorter, as it would to any machine. */
    public static boolean isOfTheObject(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .anyMatch(cause -> cause instanceof NoSuchKeyException
                        || (cause instanceof S3Exception refusal
                                && List.of(412, 416).contains(refusal.statusCode())));
    }

    /** Whether the store answered with an error, which says nothing of an object's bytes. */
    public static boolean isRefusal(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause).anyMatch(S3Exception.class::isInstance);
    }

    /** Whether a {@link #read} has failed since the object is not as it was. */
    public static boolean isGone(ReckonException failure) {
        return failure.kind() == ReckonException.Kind.DATA
                && failure.getMessage().endsWith(GONE);
    }

    /** Empty if there is no such object. */
    public Optional<Listed> head(S3Address object) {
        return gateways.race("find " + object, client -> {
            try {
                HeadObjectResponse head =
                        client.headObject(it -> it.bucket(object.bucket()).key(object.key()));
                if (head.contentLength() == null || head.eTag() == null) {
                    throw new EOFException("the answer lacks a size or an ETag");
                }
                return Optional.of(new Listed(object, head.contentLength(), head.eTag()));
            } catch (S3Exception e) {
                // The answer has no body to tell a missing object from an expired token or a lost route. That of a read
                // has.
                return parse(
                        client,
                        object,
                        in -> new Listed(
                                object,
                                in.response().contentLength(),
                                in.response().eTag()));
            }
        });
    }

    /** The size of one part, counted from 1, of a version that was uploaded in parts. Empty if the store will not tell. */
    public Optional<Long> bytesOfPart(S3Address object, String version, int part) {
        return gateways.race("find the parts of " + object, client -> {
            try {
                return Optional.of(client.headObject(it -> it.bucket(object.bucket())
                                .key(object.key())
                                .partNumber(part)
                                .ifMatch(version)))
                        .filter(head -> head.eTag() != null)
                        .map(HeadObjectResponse::contentLength);
            } catch (S3Exception e) {
                // Not every store knows this request, and a run can do without the answer.
                return Optional.empty();
            }
        });
    }

    /** XML cannot hold most control characters, so keys travel encoded. */
    private static ListObjectsV2Request.Builder listing(String bucket, String prefix) {
        return ListObjectsV2Request.builder().bucket(bucket).prefix(prefix).encodingType(EncodingType.URL);
    }

    private Page ask(ListObjectsV2Request.Builder builder) {
        ListObjectsV2Request request = builder.build();
        return gateways.race(
                "list " + new S3Address(request.bucket(), request.prefix()),
                client -> ListingPages.ask(client, request));
    }

    /** The names of the folders directly below one. */
    public List<String> listFolders(S3Address folder) {
        String prefix = folder.folderPrefix();
        return pages(listing(folder.bucket(), prefix).delimiter("/"))
                .flatMap(page -> page.folders().stream())
                .map(child -> child.substring(prefix.length(), child.length() - 1))
                .toList();
    }

    /** The keys and prefixes directly below a folder, which are asked for as they are taken. The first page is short. */
    public Stream<String> children(S3Address folder) {
        return pages(listing(folder.bucket(), folder.folderPrefix())
                        .delimiter("/")
                        .maxKeys(SHORT_PAGE))
                .flatMap(page -> Stream.concat(
                        page.objects().stream().map(object -> object.address().key()), page.folders().stream()));
    }

    private List<Listed> objectsOf(ListObjectsV2Request.Builder first) {
        List<Listed> all = new ArrayList<>();
        pages(first).forEach(page -> all.addAll(page.objects()));
        return all;
    }

    /** All but the first are as long as the store makes them. */
    private Stream<Page> pages(ListObjectsV2Request.Builder request) {
        return Stream.iterate(
                ask(request),
                Objects::nonNull,
                page -> page.next() == null ? null : ask(request.maxKeys(null).continuationToken(page.next())));
    }

    /**
     * Some bytes of one version of an object. It fails if the object is no longer that version.
     *
     * @param version empty for any that has these bytes
     */
    public Download read(S3Address object, String version, long position, int length) {
        String range = "bytes=" + position + "-" + (position + length - 1);
        return gateways.raceRead(new QuickReads.Read(object, version, range, length), (client, receiver) -> {
            try (ResponseInputStream<GetObjectResponse> in = client.getObject(it -> it.bucket(object.bucket())
                    .key(object.key())
                    .range(range)
                    .ifMatch(version.isEmpty() ? null : version))) {
                if (!Long.valueOf(length).equals(in.response().contentLength())) {
                    in.abort();
                    String given = Objects.toString(in.response().contentRange(), "");
                    if (version.isEmpty()
                            && given.matches(".*/[0-9]{1,18}")
                            && Long.parseLong(given.substring(given.indexOf('/') + 1)) < position + length) {
                        throw new ReckonException(ReckonException.Kind.DATA, object + GONE);
                    }
                    // The version has these bytes, so the answer was cut off or is not the store's.
                    throw new EOFException("the answer does not have " + range);
                }
                return receiver.receive(in);
            } catch (S3Exception e) {
                if (e.statusCode() == PRECONDITION_FAILED
                        || (e.statusCode() == RANGE_NOT_SATISFIABLE && version.isEmpty())
                        || (e.statusCode() == NOT_FOUND && Gateways.isFromTheStore(e))) {
                    throw new ReckonException(ReckonException.Kind.DATA, object + GONE, e);
                }
                throw e;
            }
        });
    }

    /** Empty if there is no such object. The parser need not read to the end, and may be called twice at once. */
    public <T> Optional<T> parse(S3Address object, Parser<T> parser) {
        return gateways.race("read " + object, client -> parse(client, object, parser::parse));
    }

    /** Returns false if there is no such object. */
    public boolean download(S3Address object, Path file) {
        return call(
                        "read " + object,
                        client ->
                                parse(client, object, in -> Files.copy(in, file, StandardCopyOption.REPLACE_EXISTING)))
                .isPresent();
    }

    private static <T> Optional<T> parse(
            S3Client client, S3Address object, IOFunction<ResponseInputStream<GetObjectResponse>, T> parser)
            throws IOException {
        try (ResponseInputStream<GetObjectResponse> in =
                client.getObject(it -> it.bucket(object.bucket()).key(object.key()))) {
            if (in.response().contentLength() == null
                    && in.response()
                            .sdkHttpResponse()
                            .firstMatchingHeader("Transfer-Encoding")
                            .isEmpty()) {
                throw new EOFException("the answer does not say where it ends");
            }
            if (in.response().eTag() == null) {
                throw new EOFException("the answer has no ETag, so it is not the store's");
            }
            return Optional.of(parser.apply(in));
        } catch (NoSuchKeyException e) {
            return Optional.empty();
        }
    }

    /** The object appears whole or not at all. */
    public void upload(Path file, S3Address object) throws IOException {
        uploads.upload(file, object);
    }

    /**
     * Stores a file under a new name, and returns that. Each try has a name of its own, so one that was given up neither
     * holds a lock on the object that counts nor replaces it. It may still appear at any time, for the caller to delete.
     *
     * @param names of one bucket, and a new one at each call
     * @param turn uploads with consecutive ones go to the gateways in turn
     * @param mayRepeat whether the store has room for a second copy of an upload that is late
     */
    public Listed uploadAnew(Path file, Supplier<S3Address> names, int turn, BooleanSupplier mayRepeat)
            throws IOException {
        return uploads.uploadAnew(file, names, turn, mayRepeat);
    }

    public void put(S3Address object, byte[] bytes) {
        uploads.put(object, RequestBody.fromBytes(bytes));
    }

    /** A store sends its status before it copies, so only a whole result means that it has. */
    public void copy(S3Address from, S3Address to) {
        call("write " + to, client -> {
            CopyObjectResult result = client.copyObject(it -> it.sourceBucket(from.bucket())
                            .sourceKey(from.key())
                            .destinationBucket(to.bucket())
                            .destinationKey(to.key()))
                    .copyObjectResult();
            return Uploads.confirmed(result == null ? null : result.eTag());
        });
    }

    /** Returns false if the object exists, which may be the work of this call's own first try. */
    public boolean create(S3Address object, byte[] bytes) {
        return putIf(object, bytes, request -> request.ifNoneMatch("*"));
    }

    /** Returns false, and does nothing, unless the object still has that version. */
    public boolean replace(S3Address object, String version, byte[] bytes) {
        return putIf(object, bytes, request -> request.ifMatch(version));
    }

    private boolean putIf(S3Address object, byte[] bytes, Consumer<PutObjectRequest.Builder> condition) {
        RequestBody body = RequestBody.fromBytes(bytes);
        PutObjectRequest request =
                uploads.request(object, body).applyMutation(condition).build();
        return gateways.race("write " + object, client -> {
            try {
                Uploads.confirmed(client.putObject(request, body).eTag());
                return true;
            } catch (S3Exception e) {
                // An object that is gone no longer has its version.
                if (e.statusCode() == PRECONDITION_FAILED
                        || (request.ifMatch() != null && e.statusCode() == NOT_FOUND && Gateways.isFromTheStore(e))) {
                    return false;
                }
                throw e;
            }
        });
    }

    public void delete(S3Address object) {
        call(
                "delete " + object,
                client -> client.deleteObject(it -> it.bucket(object.bucket()).key(object.key())));
    }
}
