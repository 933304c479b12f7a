package reckon.warehouse;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reckon.plan.Json;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Retention;
import reckon.plan.StoredFormat;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.index.Claims;
import reckon.plan.published.Receipt;
import reckon.plan.published.RunProfile;

/**
 * The stored description of a published run.
 *
 * @param files in a folder, relative to the run's; on an object store, whole addresses
 */
record Manifest(Receipt receipt, List<OutputFile> files) {
    static final String FILE_NAME = "_run.json";
    private static final SealedJson<Receipt> FORM =
            new SealedJson<>(new StoredFormat(5, 1), 5, "receipt", Receipt.class);

    /** What keeps the place of a run that is retired or void. A reader who takes it for a manifest finds no files. */
    static Manifest marker(Receipt ended) {
        return new Manifest(ended, List.of());
    }

    boolean isMarker() {
        return receipt.retention() == Retention.RETIRED || receipt.retention() == Retention.VOID;
    }

    boolean isOf(Receipt run) {
        return receipt.runId().equals(run.runId());
    }

    /** A void run keeps its key, even if its marker is all that the loss of a ledger has left of it. A retired one has billed. */
    boolean bars(Receipt run) {
        return receipt.retention() == Retention.VOID
                && (isOf(run) || receipt.key().equals(run.key()));
    }

    byte[] bytes() {
        return Json.TEXT.writerWithDefaultPrettyPrinter().writeValueAsBytes(FORM.of(receipt, files));
    }

    static Manifest read(InputStream in, String location, boolean withFiles) throws IOException {
        SealedJson.Contents<Receipt> stored = FORM.read(in, location, withFiles);
        Receipt receipt = stored.head();
        if (Stream.of(receipt.runId(), receipt.key(), receipt.drawn(), receipt.seriesEnds())
                .anyMatch(Objects::isNull)) {
            throw SealedJson.damaged(location, "its receipt is not complete");
        }
        Manifest manifest = new Manifest(receipt, stored.files());
        if (!stored.isSealed()) {
            manifest.checkTables(location);
            manifest.checkNumbers(location);
        }
        return manifest;
    }

    /** The receipt has the ledger's list of the tables, and even an empty table has a file. */
    private void checkTables(String location) {
        if (files.stream().anyMatch(file -> file.table() == null || file.location() == null)) {
            throw SealedJson.damaged(location, "one of its files has no table or no place");
        }
        for (OutputFile file : files) {
            if (!file.location().matches("(.*/)?" + Pattern.quote(Names.ofTable(file.table())) + "/[^/]+")) {
                throw SealedJson.damaged(location, file.location() + " is no file of its table " + file.table());
            }
        }
        Set<String> listed = new TreeSet<>(receipt.profile().ownTables());
        Set<String> written = new TreeSet<>(Lists.map(files, OutputFile::table));
        written.removeIf(table -> Claims.isTable(table) || table.equals(RunProfile.REJECTS_TABLE));
        if (receipt.profile().recorded() && !written.isEmpty() && !written.equals(listed)) {
            throw SealedJson.damaged(
                    location, "its run has the tables %s, but its files are of %s".formatted(listed, written));
        }
    }

    /** A receipt has the last number of each series twice. */
    private void checkNumbers(String location) {
        receipt.drawn().forEach((series, numbers) -> {
            if (numbers.last() != receipt.seriesEnds().getOrDefault(series, -1L)) {
                throw SealedJson.damaged(location, "it has two different ends of series '" + series + "'");
            }
        });
    }

    /** A run may have been moved or copied to another key's place, and some file systems ignore case. */
    void checkHasKey(String key, String location) {
        if (receipt.retention() == Retention.VOID) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "Run '%s' is void, and %s keeps its place. Submit the night under a new key."
                            .formatted(receipt.key(), location));
        }
        if (!receipt.key().equals(key)) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "%s holds the run of key '%s'. Move it away, or use another key."
                            .formatted(location, receipt.key()));
        }
    }

    /** Publishing twice is harmless, but a key never takes a second run. */
    void checkIsOf(Receipt wanted, String location) {
        if (!receipt.runId().equals(wanted.runId())) {
            throw new ReckonException(
                    ReckonException.Kind.DATA,
                    "%s holds run %s of key '%s', so run %s cannot be published there. Move it away."
                            .formatted(location, receipt.runId(), receipt.key(), wanted.runId()));
        }
        if (isMarker()) {
            throw new ReckonException(ReckonException.Kind.DATA, location + " marks its run as given up");
        }
    }

    static ReckonException inTheWayOfAMarker(String location) {
        return new ReckonException(
                ReckonException.Kind.USAGE,
                location + " is not this run's, and lies where its marker must. Move it away.");
    }
}
