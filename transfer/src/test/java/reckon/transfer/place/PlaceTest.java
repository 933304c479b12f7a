package reckon.transfer.place;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.s3.FaultyProxy;
import reckon.s3.FaultyProxy.Fault;
import reckon.s3.LocalS3;
import reckon.s3.S3Address;
import reckon.s3.S3Settings;
import reckon.s3.S3Store;

class PlaceTest {
    private static final SortedMap<String, String> REQUEST = new TreeMap<>(Map.of("tables", "a b"));
    private static final List<String> WHOLE = List.of("SHA256SUMS", "_record.json", "a/1.csv", "b/1.csv");

    /** From {@code printf abc | sha256sum}. */
    private static final String OF_ABC = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";

    @TempDir
    Path folder;

    private S3Store store;
    private S3Address prefix;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFirstToFinishWinsAndIsKept(boolean onS3) throws IOException {
        Place place = place(onS3);

        Place.Filled slower = place.fill(REQUEST, draft -> {
            writing("slower").accept(draft);
            assertThat(all().keySet()).noneMatch(path -> path.endsWith(".csv"));
            assertThat(place.fill(REQUEST, writing("abc")).repeated()).isFalse();
        });
        Place.Filled repeat = place.fill(REQUEST, writing("later"));

        assertThat(slower.repeated()).isTrue();
        assertThat(repeat).isEqualTo(slower);
        assertWhole();
        assertThatThrownBy(() -> place.fill(new TreeMap<>(Map.of("tables", "a")), writing("other")))
                .hasMessageContaining("is never written again");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFailedAttemptLeavesNothing(boolean onS3) throws IOException {
        Place place = place(onS3);

        assertThatThrownBy(() -> place.fill(REQUEST, writing("half").andThen(_ -> {
                    throw new IOException("lost");
                })))
                .hasMessage("lost");

        assertThat(all()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void otherFilesAreLeftAlone(boolean onS3) throws IOException {
        Place place = place(onS3);
        if (onS3) {
            store.put(prefix.resolve("a/1.csv"), "mine".getBytes(UTF_8));
        } else {
            Files.writeString(Files.createDirectories(folder.resolve("out/a")).resolve("1.csv"), "mine");
        }

        assertThatThrownBy(() -> place.fill(REQUEST, writing("abc"))).hasMessageContaining("has other files");
        assertThat(all()).containsExactly(Map.entry("a/1.csv", "mine"));
    }

    @Test
    void aWinnerOnAStoreThatDiesIsCompletedByTheNextAttempt() throws IOException {
        Place place = place(true);
        for (String text : List.of("abc", "loser")) {
            try (Draft draft = new Draft(folder)) {
                writing(text).accept(draft);
                place.offer(draft, draft.contents(REQUEST));
            }
        }
        assertThat(all().keySet()).noneMatch(path -> path.endsWith(".csv")).doesNotContain("SHA256SUMS");

        assertThat(place.fill(REQUEST, writing("later")).repeated()).isTrue();

        assertWhole();
    }

    @Test
    void aStoreThatIgnoresConditionsIsRefusedBeforeAnythingShows() throws IOException {
        Place honest = place(true);
        try (FaultyProxy proxy = new FaultyProxy(LocalS3.shared().endpoint(), _ -> Fault.DROP_CONDITION)) {
            assertThatThrownBy(() -> through(proxy).fill(REQUEST, writing("abc")))
                    .hasMessageContaining("ignores If-None-Match");
        }
        assertThat(all().keySet()).allMatch(path -> path.startsWith(".drafts/"));

        honest.fill(REQUEST, writing("abc"));
        store.put(prefix.resolve("SHA256SUMS"), "of another attempt".getBytes(UTF_8));
        assertThatThrownBy(() -> honest.fill(REQUEST, writing("abc"))).hasMessageContaining("another attempt's files");
    }

    @Test
    void aBucketMayForbidDeleting() throws IOException {
        var _ = place(true);
        try (FaultyProxy proxy = new FaultyProxy(
                "127.0.0.1",
                LocalS3.shared().endpoint(),
                (_, line) -> line.startsWith("DELETE") ? Fault.DENY : Fault.NONE)) {
            assertThat(through(proxy).fill(REQUEST, writing("abc")).repeated()).isFalse();
            assertThat(through(proxy).fill(REQUEST, writing("later")).repeated())
                    .isTrue();
        }
        assertThat(all().keySet())
                .filteredOn(path -> !path.startsWith(".drafts/"))
                .containsExactlyElementsOf(WHOLE);
    }

    @Test
    void aKilledAttemptsNamedFilesAreSweptAlsoByARepeat() throws IOException {
        Place place = place(false);
        for (int attempt = 0; attempt < 2; attempt++) {
            Path killed = folder.resolve(".reckon-draft-killed");
            Files.createFile(Files.createDirectories(killed.resolve("whole/a")).resolve("1.csv"));
            Files.createFile(killed.resolve("owner.lock"));

            place.fill(REQUEST, writing("abc"));

            assertWhole();
        }
    }

    @Test
    void theNamesOfNewFoldersAreSynced() throws IOException {
        Path events = folder.resolve("events.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            Place.at(folder.resolve("outbox/2027/monday").toString(), S3Store::shared)
                    .fill(REQUEST, writing("abc"));
            recording.dump(events);
        }

        Path real = folder.toRealPath();
        assertThat(RecordingFile.readAllEvents(events))
                .filteredOn(event -> event.getEventType().getName().equals("jdk.FileForce"))
                .map(event -> event.getString("path"))
                .contains(real + "/outbox/2027", real + "/outbox", real.toString());
    }

    /** Without keys, since a proxy that drops a header would spoil the signature. */
    private Place through(FaultyProxy proxy) throws IOException {
        store.call(
                "set a policy",
                client -> client.putBucketPolicy(
                        it -> it.bucket(prefix.bucket()).policy("""
                {"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Principal": "*", "Action": "s3:*",
                  "Resource": ["arn:aws:s3:::%1$s", "arn:aws:s3:::%1$s/*"]}]}""".formatted(prefix.bucket()))));
        S3Store faulty = new S3Store(
                new S3Settings(List.of(proxy.endpoint()), "us-east-1", "", "", "", false, S3Settings.DEFAULT_TIMEOUT));
        return Place.at(prefix.toString(), () -> faulty);
    }

    private void assertWhole() {
        assertThat(all().keySet()).containsExactlyElementsOf(WHOLE);
        assertThat(all())
                .containsEntry("a/1.csv", "abc")
                .containsEntry("b/1.csv", "abc")
                .containsEntry("SHA256SUMS", OF_ABC + "  a/1.csv\n" + OF_ABC + "  b/1.csv\n");
    }

    private Place place(boolean onS3) throws IOException {
        if (onS3) {
            store = LocalS3.shared().store();
            prefix = LocalS3.shared().newBucket().resolve("out");
        }
        return Place.at((onS3 ? prefix : folder.resolve("out")).toString(), () -> store);
    }

    private static IOConsumer<Draft> writing(String text) {
        return draft -> {
            Files.writeString(draft.add("a/1.csv"), text);
            Files.writeString(draft.add("b/1.csv"), text);
        };
    }

    /** In the place and beside it, by their paths from the place. */
    private SortedMap<String, String> all() {
        SortedMap<String, String> files = new TreeMap<>();
        if (prefix != null) {
            store.list(prefix.bucket(), "")
                    .forEach(object -> files.put(
                            object.address().key().substring("out/".length()),
                            store.parse(object.address(), in -> new String(in.readAllBytes(), UTF_8))
                                    .orElseThrow()));
            return files;
        }
        try (Stream<Path> paths = Uncheck.get(() -> Files.walk(folder))) {
            paths.filter(Files::isRegularFile)
                    .forEach(file -> files.put(
                            folder.resolve("out").relativize(file).toString(), Uncheck.apply(Files::readString, file)));
        }
        return files;
    }
}
