package reckon.input.catalog;

import static reckon.plan.ReckonException.Kind.DATA;

import java.io.InputStream;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import reckon.input.format.Survey;
import reckon.plan.ReckonException;
import reckon.plan.StoredFormat;
import reckon.warehouse.Records;

/**
 * The files on machines' own disks whose copies were seen to differ. Without this memory, a refused night would pass with
 * its stale copy as soon as the machine with the corrected one is down. The warehouse keeps it for later leaders, as a new
 * record whenever it changes. Thread-safe.
 */
public final class Disputes {
    private static final int MOST_FILES = 10_000;
    private static final StoredFormat FORMAT = new StoredFormat(1);
    private static final String PREFIX = "copies-";

    record Copy(long bytes, String fingerprint, long modifiedMillis) {
        boolean isLike(Copy other) {
            return bytes == other.bytes && fingerprint.equals(other.fingerprint);
        }
    }

    /** @param copies each machine's as it was last seen */
    record Dispute(String input, String path, SortedMap<String, Copy> copies) {}

    /** @param open the oldest first */
    record Stored(long number, List<Dispute> open) {}

    private final Records records;
    /** By input and path. */
    private final SequencedMap<List<String>, Dispute> open = new LinkedHashMap<>();

    private Stored stored = new Stored(0, List.of());
    private String storedAs = "";

    public Disputes(Records records) {
        this.records = records;
    }

    /** Notes the copies that differ, and refuses a file that a machine which is now silent has in a later version. It blocks. */
    synchronized void check(String input, SortedMap<String, Survey> surveys) {
        Map<String, SortedMap<String, Copy>> found = new HashMap<>();
        surveys.forEach((machine, survey) -> survey.files()
                .forEach(file -> found.computeIfAbsent(file.path(), _ -> new TreeMap<>())
                        .put(machine, new Copy(file.bytes(), file.fingerprint(), file.modifiedMillis()))));
        SortedMap<String, String> outdated = new TreeMap<>();
        found.forEach((path, copies) -> {
            List<String> key = List.of(input, path);
            Copy first = copies.firstEntry().getValue();
            Dispute earlier = open.get(key);
            if (earlier != null) {
                long newest = copies.values().stream()
                        .mapToLong(Copy::modifiedMillis)
                        .max()
                        .orElseThrow();
                earlier.copies().forEach((machine, copy) -> {
                    if (isHidden(path, surveys.get(machine))
                            && copies.putIfAbsent(machine, copy) == null
                            && copy.modifiedMillis() > newest
                            && !copy.isLike(first)) {
                        outdated.put(path, machine);
                    }
                });
            }
            Dispute now = new Dispute(input, path, copies);
            if (copies.values().stream().allMatch(first::isLike)) {
                open.remove(key);
            } else if (!now.equals(earlier)) {
                open.putLast(key, now);
            }
        });
        while (open.size() > MOST_FILES) {
            open.pollFirstEntry();
        }
        store();
        if (!outdated.isEmpty()) {
            throw new ReckonException(
                    DATA,
                    "%s had another, later copy of %s, and does not answer now or cannot read it. Bring it back, or write the right version anew on the other machines."
                            .formatted(outdated.firstEntry().getValue(), outdated.firstKey()));
        }
    }

    /** Once before an admission's checks, since another coordinator may have led since the last. It blocks. */
    synchronized void recall() {
        List<String> names = records.names(PREFIX);
        if (names.isEmpty() || names.getLast().compareTo(storedAs) <= 0) {
            return;
        }
        String name = names.getLast();
        records.parse(name, InputStream::readAllBytes).ifPresent(bytes -> {
            stored = FORMAT.unpack(
                    bytes,
                    Stored.class,
                    "The warehouse's %s/%s, which may be deleted,".formatted(Records.FOLDER, name));
            storedAs = name;
            open.clear();
            stored.open().forEach(dispute -> open.put(List.of(dispute.input(), dispute.path()), dispute));
        });
    }

    /** A failure must not hide the verdict on the copies. The next admission tries again. */
    private void store() {
        Stored next = new Stored(stored.number() + 1, List.copyOf(open.values()));
        if (next.open().equals(stored.open())) {
            return;
        }
        byte[] bytes = FORMAT.pack(next);
        String name = String.format(Locale.ROOT, "%s%010d-%s.bin", PREFIX, next.number(), DigestUtils.sha256Hex(bytes));
        try {
            records.add(name, bytes);
            stored = next;
            storedAs = name;
        } catch (ReckonException e) {
            LoggerFactory.getLogger(Disputes.class).warn("Which copies differ is not recorded yet. {}", e.getMessage());
        }
    }

    private static boolean isHidden(String path, @Nullable Survey survey) {
        return survey == null
                || survey.unreadable().stream()
                        .anyMatch(copy -> copy.path().isEmpty() || copy.path().equals(path));
    }
}
