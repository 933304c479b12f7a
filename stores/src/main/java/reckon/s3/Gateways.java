package reckon.s3;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocketFactory;
import org.apache.commons.io.function.IOFunction;
import org.jspecify.annotations.Nullable;
import reckon.plan.ReckonException;
import reckon.plan.ReckonException.Kind;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.internal.AwsErrorCode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.ApiCallAttemptTimeoutException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Spreads requests over a store's gateways, and repeats those that fail or are late. The SDK's own retries would stay with one
 * gateway, and do not cover an answer that breaks off while it is being read.
 */
final class Gateways {
    private static final int FORBIDDEN = 403;
    private static final int NOT_IMPLEMENTED = 501;
    private static final int MAX_ATTEMPTS = 12;
    private static final int PROBES_IN_A_TIMEOUT = 10;
    private static final Duration FIRST_BACKOFF = Duration.ofMillis(25);
    private static final Duration MAX_BACKOFF = Duration.ofSeconds(4);
    private static final Duration SHUN_TIME = Duration.ofSeconds(30);

    /** How long a request may make no headway before it is late. */
    static final Duration PATIENCE = Duration.ofMillis(500);

    /** The same for the first byte of a read, once it is known how long that takes. */
    private static final Duration PATIENCE_FOR_FIRST_BYTE = Duration.ofMillis(120);

    /** Under way in the whole process. */
    private static final int MOST_REPEATS = 2;

    /** Reads are many more, and a repeat costs no bytes unless both answers begin. */
    private static final int MOST_REPEATED_READS = 16;

    private final Semaphore repeats = new Semaphore(MOST_REPEATS);
    private final Semaphore repeatedReads = new Semaphore(MOST_REPEATED_READS);
    private final UsualTime usualSmall = new UsualTime(PATIENCE, PATIENCE);
    private final UsualTime usualFirstByte = new UsualTime(PATIENCE, PATIENCE_FOR_FIRST_BYTE);
    private final UsualTime usualMebibyte = new UsualTime(PATIENCE, PATIENCE);
    private final S3Settings settings;
    private final S3Credentials credentials;
    private final SdkHttpClient http;
    private final List<Gateway> all;

    Gateways(S3Settings settings) {
        this(settings, new Connections(settings.timeout()));
    }

    Gateways(S3Settings settings, SdkHttpClient http) {
        this.settings = settings;
        this.credentials = new S3Credentials(settings);
        this.http = new Throttles(new StoredBytes(http));
        this.all = settings.gateways().isEmpty()
                ? List.of(new Gateway(null))
                : settings.gateways().stream().map(Gateway::new).toList();
    }

    /** Builds now what the first request to each gateway would. It connects to none. */
    void prepare() {
        all.forEach(Gateway::client);
        if (speakTls()) {
            var _ = SSLSocketFactory.getDefault();
        }
    }

    boolean speakTls() {
        return all.stream().anyMatch(one -> one.endpoint == null || "https".equals(one.endpoint.getScheme()));
    }

    int count() {
        return all.size();
    }

    <T> T call(String what, S3Store.Request<T> request) {
        return persist(what, anyTurn(), Set.of(), gateway -> request.send(gateway.client()));
    }

    /** At random, since every process picks on its own. */
    static int anyTurn() {
        return ThreadLocalRandom.current().nextInt();
    }

    /** For a small request that does no harm if it is carried out twice at once, or once more much later. */
    <T> T race(String what, S3Store.Request<T> request) {
        if (all.size() == 1) {
            return call(what, request);
        }
        long startNanos = System.nanoTime();
        T answer = race(what, anyTurn(), Race.unasked(usualSmall.patienceNanos()), request);
        usualSmall.add(System.nanoTime() - startNanos);
        return answer;
    }

    /** For a read of a few megabytes. Behind one address, another connection may well reach another server. */
    Download raceRead(QuickReads.Read read, QuickReads.BySdk bySdk) {
        Race race = Race.unasked(usualFirstByte.patienceNanos());
        return raceCopies("read " + read.object(), anyTurn(), race, repeatedReads, gateway -> {
            S3Client client = gateway.client();
            long startNanos = System.nanoTime();
            return gateway.quick.read(read, client, bySdk, body -> {
                usualFirstByte.add(System.nanoTime() - startNanos);
                Download bytes = receive(body, read.length(), race);
                // Any gateway has a late answer now and then, and avoiding each for that would leave none.
                if (System.nanoTime() - startNanos < PATIENCE.toNanos()) {
                    gateway.trust();
                }
                return bytes;
            });
        });
    }

    /** A body is judged by each mebibyte, since on a full link a large one rightly takes many times as long as the usual one. */
    private Download receive(InputStream body, int length, Race race) throws IOException {
        race.beginAnswer();
        race.allow(usualMebibyte.patienceNanos());
        AtomicLong lastNanos = new AtomicLong(System.nanoTime());
        return new Download(body, length, () -> {
            long now = System.nanoTime();
            usualMebibyte.add(now - lastNanos.getAndSet(now));
            race.requireUnderWay();
            race.allow(usualMebibyte.patienceNanos());
        });
    }

    /**
     * Each copy goes through another gateway, and one that a later copy overtakes is avoided for a while.
     *
     * @param turn consecutive ones go to the gateways in turn, at the first try
     */
    <T> T race(String what, int turn, Race race, S3Store.Request<T> request) {
        return raceCopies(what, turn, race, repeats, gateway -> request.send(gateway.client()));
    }

    private <T> T raceCopies(String what, int turn, Race race, Semaphore places, IOFunction<Gateway, T> request) {
        Map<Integer, Gateway> byCopy = new ConcurrentHashMap<>();
        IntFunction<T> send = copy -> persist(what, copy == 0 ? turn : anyTurn(), byCopy.values(), gateway -> {
            byCopy.put(copy, gateway);
            race.setWaitingForStore(true);
            try {
                T answer = request.apply(gateway);
                IntStream.range(0, copy).mapToObj(byCopy::get).forEach(Gateway::shun);
                return answer;
            } finally {
                race.setWaitingForStore(false);
            }
        });
        try {
            return race.run(send, places);
        } catch (InterruptedException e) {
            throw interrupted(what, e);
        }
    }

    private <T> T persist(String what, int turn, Collection<Gateway> taken, IOFunction<Gateway, T> request) {
        for (int attempt = 1; ; attempt++) {
            Gateway gateway = pick(attempt == 1 ? turn : anyTurn(), taken);
            try {
                return request.apply(gateway);
            } catch (S3Exception e) {
                if (!isFromTheStore(e)) {
                    gateway.shun();
                }
                boolean mayLackProvider = e.statusCode() == FORBIDDEN
                        && (attempt == 1 ? credentials.isAnonymous() : credentials.mayFindRole());
                if (hasExpired(e) || mayLackProvider) {
                    credentials.searchAgain();
                }
                if (!(isPassing(e) || mayLackProvider) || attempt == MAX_ATTEMPTS) {
                    throw failure(kindOf(e), what, e);
                }
            } catch (SdkException | IOException | UncheckedIOException e) {
                if (Thread.currentThread().isInterrupted()) {
                    throw failure(Kind.TRANSIENT, what, e);
                }
                Optional<S3Credentials.NoKeys> noKeys = S3Credentials.NoKeys.in(e);
                if (noKeys.isEmpty()) {
                    gateway.shun();
                } else if (noKeys.get().isRefusal()) {
                    throw failure(Kind.DATA, what, e);
                }
                if (attempt == MAX_ATTEMPTS) {
                    throw failure(noKeys.isPresent() || isOfTheNetwork(e) ? Kind.UNREACHABLE : Kind.TRANSIENT, what, e);
                }
            }
            backOff(attempt, what);
        }
    }

    /** The turn of a gateway that has just been quick to answer. */
    int quickestTurn(int turn) {
        List<URI> sound = soundest(Set.of()).stream()
                .flatMap(gateway -> Stream.ofNullable(gateway.endpoint))
                .toList();
        try {
            return sound.size() > 1
                    ? new GatewayProbe(http, settings.timeout().dividedBy(PROBES_IN_A_TIMEOUT)).quickest(sound, turn)
                    : turn;
        } catch (InterruptedException e) {
            throw interrupted("choose a gateway", e);
        }
    }

    private Gateway pick(int turn, Collection<Gateway> taken) {
        List<Gateway> choice = all.size() == 1 ? all : soundest(taken);
        return choice.get(Math.floorMod(turn, choice.size()));
    }

    private List<Gateway> soundest(Collection<Gateway> taken) {
        long now = System.nanoTime();
        return preferring(preferring(all, one -> !taken.contains(one)), one -> one.shunnedUntilNanos - now <= 0);
    }

    private static List<Gateway> preferring(List<Gateway> gateways, Predicate<Gateway> isBetter) {
        List<Gateway> better = gateways.stream().filter(isBetter).toList();
        return better.isEmpty() ? gateways : better;
    }

    private static Kind kindOf(S3Exception e) {
        // The answer to a HEAD has no body, and so no code.
        if (e.isThrottlingException() || e.statusCode() == HttpStatusCode.SERVICE_UNAVAILABLE) {
            return Kind.THROTTLED;
        }
        // No wait gives a store what it has not implemented.
        if (e.statusCode() >= HttpStatusCode.INTERNAL_SERVER_ERROR && e.statusCode() != NOT_IMPLEMENTED) {
            return Kind.UNREACHABLE;
        }
        return isPassing(e) ? Kind.TRANSIENT : Kind.DATA;
    }

    /** A request can also fail by this machine's disk, or by what an object holds, and no wait mends those. */
    private static boolean isOfTheNetwork(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .anyMatch(cause -> cause instanceof SocketException
                        || cause instanceof SocketTimeoutException
                        || cause instanceof UnknownHostException
                        || cause instanceof ApiCallAttemptTimeoutException);
    }

    /**
     * What the SDK would retry, and more. An error without a code broke off, and could be any. 409 is a race of two
     * conditional writes. The named errors are uploads that were cut off or damaged.
     */
    private static boolean isPassing(S3Exception e) {
        String code = codeOf(e);
        return code.isEmpty()
                || hasExpired(e)
                || e.isThrottlingException()
                || AwsErrorCode.isRetryableErrorCode(code)
                || e.statusCode() >= 500
                || List.of(408, 409).contains(e.statusCode())
                || List.of("IncompleteBody", "BadDigest", "XAmzContentSHA256Mismatch")
                        .contains(code);
    }

    /** A proxy before the store gives no code. */
    static boolean isFromTheStore(S3Exception e) {
        return !codeOf(e).isEmpty();
    }

    private static boolean hasExpired(S3Exception e) {
        return List.of("ExpiredToken", "TokenRefreshRequired").contains(codeOf(e));
    }

    private static String codeOf(S3Exception e) {
        return e.awsErrorDetails() == null
                ? ""
                : Objects.toString(e.awsErrorDetails().errorCode(), "");
    }

    private static void backOff(int attempt, String what) {
        long ceilingMillis = Math.min(MAX_BACKOFF.toMillis(), FIRST_BACKOFF.toMillis() << attempt);
        try {
            Thread.sleep(ThreadLocalRandom.current().nextLong(ceilingMillis / 2, ceilingMillis));
        } catch (InterruptedException e) {
            throw interrupted(what, e);
        }
    }

    private static ReckonException interrupted(String what, InterruptedException cause) {
        Thread.currentThread().interrupt();
        return failure(Kind.TRANSIENT, what, cause);
    }

    private static ReckonException failure(Kind kind, String what, Exception cause) {
        return new ReckonException(kind, "Cannot " + what + ": " + cause.getMessage(), cause);
    }

    private final class Gateway {
        private final @Nullable URI endpoint;
        private final QuickReads quick = new QuickReads(http, credentials, settings.region());
        private volatile long shunnedUntilNanos = System.nanoTime();
        private @Nullable S3Client client;

        Gateway(@Nullable URI endpoint) {
            this.endpoint = endpoint;
        }

        void shun() {
            shunnedUntilNanos = System.nanoTime() + SHUN_TIME.toNanos();
        }

        void trust() {
            shunnedUntilNanos = System.nanoTime();
        }

        synchronized S3Client client() {
            if (client == null) {
                S3ClientBuilder builder = S3Client.builder()
                        .region(Region.of(settings.region()))
                        .credentialsProvider(credentials)
                        // Stated, because the mode "auto" would ask the instance metadata.
                        .defaultsMode(DefaultsMode.STANDARD)
                        .overrideConfiguration(it -> it.retryStrategy(AwsRetryStrategy.doNotRetry())
                                .addExecutionInterceptor(new ListingPages()))
                        // The SDK sends its checksums in a trailer, which not every store knows. See Uploads.
                        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                        .serviceConfiguration(it -> it.chunkedEncodingEnabled(false))
                        .putAuthScheme(new SigningByChecksum())
                        .httpClient(new ErrorBodies(http));
                client = endpoint == null
                        ? builder.build()
                        : builder.endpointOverride(endpoint)
                                .forcePathStyle(true)
                                .build();
            }
            return client;
        }
    }
}
