package reckon.acceptance.stored;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.io.function.Uncheck;
import reckon.acceptance.stored.SteppedNight.Stored;
import reckon.plan.ExpectedFile;
import reckon.plan.ReckonException;
import reckon.s3.S3Address;
import reckon.s3.S3Store;
import reckon.sql.database.Databases;

/** One depot's file changes at each step of a night in turn. The night must bill one state of its input that may be billed, or nothing. */
final class Race implements AutoCloseable {
    private static final FileTime WRITTEN = FileTime.from(Instant.parse("2027-01-04T00:00:00Z"));
    private static final int SMALL_ROWS = 1000;
    private static final int LARGE_ROWS = 12_000;

    private enum State {
        RIGHT,
        /** With the same size and time, and if it is large with the same fingerprint. */
        WRONG,
        CUT,
        /** Of another depot's file. */
        COPY,
        WITHDRAWN
    }

    private enum Listed {
        NOT,
        EXPECTED,
        BESIDE
    }

    private record Change(State before, State after, boolean isListed) {}

    private static final List<Change> CHANGES = List.of(
            new Change(State.WRONG, State.RIGHT, true),
            new Change(State.RIGHT, State.WRONG, true),
            new Change(State.CUT, State.RIGHT, true),
            new Change(State.RIGHT, State.CUT, true),
            new Change(State.RIGHT, State.WITHDRAWN, true),
            new Change(State.WITHDRAWN, State.RIGHT, true),
            new Change(State.COPY, State.RIGHT, false),
            new Change(State.RIGHT, State.COPY, false),
            new Change(State.RIGHT, State.WITHDRAWN, false));

    private final Path folder;
    private final String place;
    private final Random random;
    private final Connection database;
    private final SteppedNight night;
    private final Map<List<Object>, byte[]> made = new HashMap<>();
    private int nights;

    /** @param place a folder or a bucket, in which each night gets its own input */
    Race(long seed, Path folder, String place) throws IOException, SQLException {
        this.folder = Files.createDirectories(folder);
        this.place = place;
        random = new Random(seed);
        database = Databases.open(Databases.Settings.reading(List.of(folder)));
        night = new SteppedNight(folder, database);
    }

    /** In a process of its own, since scans find their store by the environment. The arguments are the seed, a folder and a bucket. */
    public static void main(String[] arguments) throws IOException, SQLException {
        try (Race race = new Race(Long.parseLong(arguments[0]), Path.of(arguments[1]), arguments[2])) {
            race.check();
        }
    }

    void check() throws IOException, SQLException {
        List<String> faults = new ArrayList<>();
        for (Change change : CHANGES) {
            for (Stored stored : Stored.values()) {
                Listed listed =
                        !change.isListed() ? Listed.NOT : random.nextBoolean() ? Listed.EXPECTED : Listed.BESIDE;
                int rows = change.before() == State.WRONG || change.after() == State.WRONG || random.nextBoolean()
                        ? LARGE_ROWS
                        : SMALL_ROWS;
                faults.addAll(atEachStep(change, stored, listed, rows, random.nextBoolean() ? "csv" : "parquet"));
            }
        }
        assertThat(faults).isEmpty();
        night.assertStoredWorkWasUsed();
    }

    /** In the last night, the change comes after the last step. */
    private List<String> atEachStep(Change change, Stored stored, Listed listed, int rows, String format)
            throws IOException, SQLException {
        String racing = "events/south." + format;
        SortedMap<String, byte[]> right = new TreeMap<>(Map.of(
                "events/north." + format,
                bytesOf(new Upload(1, rows, false), format),
                racing,
                bytesOf(new Upload(2, rows, false), format)));
        Optional<byte[]> before = bytesIn(change.before(), rows, format);
        Optional<byte[]> after = bytesIn(change.after(), rows, format);
        List<ExpectedFile> list = right.entrySet().stream()
                .map(file -> new ExpectedFile(file.getKey(), null, DigestUtils.sha256Hex(file.getValue())))
                .toList();
        List<String> faults = new ArrayList<>();
        boolean hasChanged = true;
        for (int step = 0; hasChanged; step++) {
            String root = place.replaceFirst("/?\\z", "/night-" + nights++);
            right.forEach((path, bytes) -> put(root, path, path.equals(racing) ? before : Optional.of(bytes)));
            if (listed == Listed.BESIDE) {
                String lines = list.stream()
                        .map(file -> file.checksum() + "  " + file.path() + "\n")
                        .collect(Collectors.joining());
                put(root, "SHA256SUMS", Optional.of(lines.getBytes(UTF_8)));
            }
            if (!S3Address.matches(root)) {
                Depots.awaitTick();
            }
            AtomicInteger left = new AtomicInteger(step);
            String outcome;
            try {
                outcome = night.bill(root, format, stored, listed == Listed.EXPECTED ? list : List.of(), () -> {
                    if (left.getAndDecrement() == 0) {
                        put(root, racing, after);
                    }
                });
            } catch (ReckonException e) {
                outcome = String.valueOf(e.getMessage()).contains(racing) ? "refused" : e.toString();
            }
            hasChanged = left.get() < 0;
            List<String> allowed = Stream.of(change.before(), hasChanged ? change.after() : change.before())
                    .filter(state -> change.isListed() ? state == State.RIGHT : state != State.COPY)
                    .map(state -> billOf(state, rows))
                    .toList();
            if (!allowed.contains(outcome) && !(outcome.equals("refused") && (hasChanged || allowed.isEmpty()))) {
                faults.add("%s, %s, %s, %d rows of %s, step %d: %s"
                        .formatted(change, stored, listed, rows, format, step, outcome));
            }
        }
        return faults;
    }

    private static String billOf(State state, int rows) {
        long cents = new Upload(1, rows, false).cents();
        return state == State.WITHDRAWN ? "1=" + cents : "1=" + cents + " 2=" + cents;
    }

    private Optional<byte[]> bytesIn(State state, int rows, String format) throws IOException, SQLException {
        return switch (state) {
            case RIGHT, WRONG -> Optional.of(bytesOf(new Upload(2, rows, state == State.WRONG), format));
            case CUT -> Optional.of(bytesOf(new Upload(2, rows - 100, false), format));
            case COPY -> Optional.of(bytesOf(new Upload(1, rows, false), format));
            case WITHDRAWN -> Optional.empty();
        };
    }

    private byte[] bytesOf(Upload upload, String format) throws IOException, SQLException {
        List<Object> key = List.of(upload, format);
        if (!made.containsKey(key)) {
            made.put(key, upload.bytes(database, folder.resolve("made." + format)));
        }
        return made.get(key);
    }

    private void put(String root, String path, Optional<byte[]> bytes) {
        if (S3Address.matches(root)) {
            S3Address address = S3Address.parse(root).resolve(path);
            bytes.ifPresentOrElse(
                    all -> S3Store.shared().put(address, all),
                    () -> S3Store.shared().delete(address));
            return;
        }
        Path file = Path.of(root, path);
        Uncheck.run(() -> {
            Files.createDirectories(file.getParent());
            if (bytes.isEmpty()) {
                Files.deleteIfExists(file);
            } else {
                Path draft = Files.setLastModifiedTime(Files.write(folder.resolve("draft"), bytes.get()), WRITTEN);
                Files.move(draft, file, ATOMIC_MOVE);
            }
        });
    }

    @Override
    public void close() throws SQLException {
        night.close();
        database.close();
    }
}
