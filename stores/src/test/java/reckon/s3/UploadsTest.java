package reckon.s3;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.s3.MockStore.Answer;

class UploadsTest {
    private static final S3Address OBJECT = new S3Address("bucket", "key");
    private static final Answer BEGUN =
            new Answer(200, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>");
    private static final Answer COMPLETED =
            new Answer(200, "<CompleteMultipartUploadResult><ETag>1</ETag></CompleteMultipartUploadResult>");

    @TempDir
    Path folder;

    @Test
    void everyKindOfWriteCarriesTheChecksumThatObjectLockNeeds() throws IOException {
        List<String> checksums = new CopyOnWriteArrayList<>();
        try (MockStore server = new MockStore(request -> {
            if (request.getRequestMethod().equals("POST")) {
                return begins(request.getRequestURI()) ? BEGUN : COMPLETED;
            }
            Stream.of("Content-MD5", "x-amz-checksum-crc32")
                    .filter(request.getRequestHeaders()::containsKey)
                    .forEach(header -> checksums.add(request.getRequestHeaders().getFirst(header)));
            return Answer.OK;
        })) {
            S3Store store = new S3Store(server.settings());
            store.create(OBJECT, new byte[] {'a'});
            store.upload(Files.writeString(folder.resolve("file"), "a"), OBJECT);
            uploadInTwoParts(server);
        }
        String md5 = "DMF1ucDxtqgxw5niaXcmYQ==";
        assertThat(checksums).containsExactly(md5, md5, md5, md5);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "  ", "<html>Back soon</html>", "<CopyObjectResult/>"})
    void copyIsRepeatedUntilItsResultIsWhole(String first) throws IOException {
        AtomicInteger tries = new AtomicInteger();
        try (MockStore server = new MockStore(_ -> new Answer(
                200, tries.getAndIncrement() == 0 ? first : "<CopyObjectResult><ETag>1</ETag></CopyObjectResult>"))) {
            new S3Store(server.settings()).copy(OBJECT, OBJECT.resolve("copy"));
        }
        assertThat(tries).hasValue(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "<html>Back soon</html>"})
    void bothEndsOfAnUploadInPartsAreRepeatedUntilTheirResultsAreWhole(String first) throws IOException {
        List<Boolean> beginnings = new CopyOnWriteArrayList<>();
        try (MockStore server = new MockStore(request -> {
            if (!request.getRequestMethod().equals("POST")) {
                return Answer.OK;
            }
            beginnings.add(begins(request.getRequestURI()));
            return beginnings.size() % 2 == 1 ? new Answer(200, first) : beginnings.getLast() ? BEGUN : COMPLETED;
        })) {
            uploadInTwoParts(server);
        }
        assertThat(beginnings).containsExactly(true, true, false, false);
    }

    @Test
    void signatureCoversTheChecksumInPlaceOfTheBody() throws IOException {
        List<Headers> requests = new CopyOnWriteArrayList<>();
        try (MockStore server = new MockStore(request -> {
            requests.add(request.getRequestHeaders());
            return Answer.OK;
        })) {
            new S3Store(new S3Settings(
                            List.of(server.endpoint()), "r", "made", "up", "", false, S3Settings.DEFAULT_TIMEOUT))
                    .put(OBJECT, new byte[1]);
        }
        assertThat(requests.getFirst().getFirst("x-amz-content-sha256")).isEqualTo("UNSIGNED-PAYLOAD");
        assertThat(requests.getFirst().getFirst("Authorization")).contains(";content-md5;");
    }

    @ParameterizedTest
    @CsvSource({"own, 1", "older, 2", "none, 2"})
    void repeatedLastStepLooksForItsObjectOrUploadsAgain(String object, int uploads) throws IOException {
        List<String> marks = new CopyOnWriteArrayList<>();
        AtomicReference<Answer> completion = new AtomicReference<>(Answer.error(503, "SlowDown"));
        try (MockStore server = new MockStore(request -> switch (request.getRequestMethod()) {
            case "POST" -> {
                if (begins(request.getRequestURI())) {
                    marks.add(request.getRequestHeaders().getFirst("x-amz-meta-reckon-upload"));
                    yield BEGUN;
                }
                yield marks.size() > 1 ? COMPLETED : completion.getAndSet(Answer.error(404, "NoSuchUpload"));
            }
            case "HEAD" ->
                new Answer(
                        object.equals("none") ? 404 : 200,
                        "",
                        "x-amz-meta-reckon-upload",
                        object.equals("own") ? marks.getFirst() : "other");
            default -> Answer.OK;
        })) {
            uploadInTwoParts(server);
        }
        assertThat(marks).hasSize(uploads);
    }

    @Test
    void realBucketWithObjectLockTakesFilesAndKeysWithControlCharacters() throws IOException {
        S3Store store = LocalS3.shared().store();
        store.call(
                "create",
                client -> client.createBucket(it -> it.bucket("locked").objectLockEnabledForBucket(true)));
        store.call(
                "lock",
                client -> client.putObjectLockConfiguration(it -> it.bucket("locked")
                        .objectLockConfiguration(lock -> lock.objectLockEnabled("Enabled")
                                .rule(rule -> rule.defaultRetention(
                                        keep -> keep.mode("GOVERNANCE").days(1))))));
        S3Address object = new S3Address("locked", "in/a\u0001 b+%41/c\u001b\r.csv");
        store.upload(Files.writeString(folder.resolve("file"), "rows"), object);

        assertThat(store.list("locked", "in/a\u0001"))
                .containsExactly(store.head(object).orElseThrow());
        assertThat(store.listFolders(new S3Address("locked", "in"))).containsExactly("a\u0001 b+%41");
        assertThat(store.head(object.resolve("absent"))).isEmpty();
    }

    private void uploadInTwoParts(MockStore server) throws IOException {
        new Uploads(new Gateways(server.settings()), S3Settings.DEFAULT_TIMEOUT, 1)
                .upload(Files.writeString(folder.resolve("parts"), "aa"), OBJECT);
    }

    private static boolean begins(URI request) {
        return !request.getQuery().contains("uploadId");
    }
}
