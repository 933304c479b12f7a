package reckon.warehouse;

import java.io.IOException;
import java.io.InputStream;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import reckon.plan.Json;
import reckon.plan.Publication;
import reckon.plan.Receipt;
import reckon.plan.ReckonException;
import reckon.plan.Retention;
import reckon.plan.StoredFormat;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.WarehouseMark;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;

/**
 * A warehouse's identity, and its own numbered list of what ledgers have done to it. Each number can be written once,
 * and a run gets its entry before it becomes visible. So the check that a ledger still owns the warehouse and its
 * decision to publish are one write: after a takeover the old ledger finds its next number taken. Whoever appends first
 * finishes the entry before, so a writer that was paused after its entry can only repeat what has been done.
 *
 * <p>Any thread of any process may call, and every call blocks.
 */
public final class Logbook {
    private static final String IDENTITY = "identity.json";
    private static final StoredFormat FORMAT = new StoredFormat(1);

    /**
     * @param nonce tells a writer its own entry from an equal one
     * @param series the last number that any ledger is known to have used
     * @param run one that is to be published, or that is void; null for a takeover or a new series
     */
    public record Entry(
            WarehouseMark mark,
            String ledgerId,
            String nonce,
            SortedMap<String, Long> series,
            @Nullable Receipt run) {}

    private record Identity(int format, String id) {}

    /** The files come last, so that most readers can stop before them. */
    private record Stored(int format, Entry entry, List<OutputFile> files) {}

    private final Warehouse warehouse;
    private final Records records;
    private volatile @Nullable Entry finished;

    public Logbook(Warehouse warehouse) {
        this.warehouse = warehouse;
        this.records = warehouse.records();
    }

    /** Empty for a place that no ledger has taken yet. */
    public Optional<String> identity() {
        return records.parse(IDENTITY, in -> Json.TEXT.readValue(in.readAllBytes(), Identity.class))
                .map(identity -> {
                    FORMAT.check(identity.format(), IDENTITY);
                    return identity.id();
                });
    }

    public Optional<Entry> last() {
        return identity()
                .flatMap(id -> records.names(prefixOf(id)).reversed().stream().findFirst())
                .map(name -> read(name, false).entry());
    }

    public boolean has(WarehouseMark mark) {
        return records.exists(nameOf(mark.warehouseId(), mark.entry()));
    }

    public boolean endsAt(WarehouseMark mark) {
        return Requests.forEach(
                        List.of(mark.entry(), mark.entry() + 1),
                        entry -> records.exists(nameOf(mark.warehouseId(), entry)))
                .equals(List.of(true, false));
    }

    /** Why this place lacks an entry, as the end of a sentence about it. */
    public String describeAgainst(WarehouseMark mark) {
        return identity()
                .map(id -> id.equals(mark.warehouseId()) ? "is an older copy" : "is another cluster's")
                .orElse("is empty, not mounted, or an older copy without an identity");
    }

    /** Of every run that has an entry, also if its files were deleted since. It reads the whole logbook. */
    public List<Receipt> receipts() {
        List<String> names = identity().map(id -> records.names(prefixOf(id))).orElse(List.of());
        return Requests.forEach(names, name -> read(name, false).entry()).stream()
                .flatMap(entry -> Optional.ofNullable(entry.run()).stream())
                .toList();
    }

    /**
     * Starts a new epoch, and gives the warehouse an identity if it has none. Empty if another writer came first.
     *
     * @param last null if the logbook is empty
     * @param known the last entry that the ledger knows, which this copy of the warehouse may lack
     */
    public Optional<Entry> takeOver(
            @Nullable Entry last, @Nullable WarehouseMark known, String ledgerId, SortedMap<String, Long> series) {
        String id = identity()
                .orElseGet(() -> identify(known == null ? UUID.randomUUID().toString() : known.warehouseId()));
        long epoch = 1 + Math.max(last == null ? 0 : last.mark().epoch(), known == null ? 0 : known.epoch());
        WarehouseMark mark =
                new WarehouseMark(id, epoch, last == null ? 1 : last.mark().entry() + 1);
        return append(last, new Entry(mark, ledgerId, Names.unique(), merged(last, series), null), List.of());
    }

    /**
     * Goes on in the epoch of the last entry, unless that says the same. Empty if that is no longer the last.
     *
     * @param run to be made visible, or void, by {@link #finish}
     */
    public Optional<Entry> append(Entry last, SortedMap<String, Long> series, @Nullable Publication run) {
        if (run != null && holds(last, run)) {
            return Optional.of(last).filter(_ -> endsAt(last.mark()));
        }
        WarehouseMark mark = new WarehouseMark(
                last.mark().warehouseId(), last.mark().epoch(), last.mark().entry() + 1);
        Entry entry = new Entry(
                mark, last.ledgerId(), Names.unique(), merged(last, series), run == null ? null : run.receipt());
        return append(last, entry, run == null ? List.of() : run.files());
    }

    private boolean holds(Entry entry, Publication publication) {
        Receipt run = entry.run();
        return run != null
                && run.runId().equals(publication.receipt().runId())
                && run.retention() == publication.receipt().retention()
                && filesOf(entry).equals(publication.files());
    }

    private List<OutputFile> filesOf(Entry entry) {
        return read(nameOf(entry.mark().warehouseId(), entry.mark().entry()), true)
                .files();
    }

    /** Does what an entry says. */
    public void finish(Entry entry, Publication run) {
        if (run.receipt().retention() == Retention.VOID) {
            warehouse.retire(run.receipt());
        } else {
            warehouse.publish(run);
        }
        finished = entry;
    }

    private Optional<Entry> append(@Nullable Entry last, Entry entry, List<OutputFile> files) {
        if (last != null) {
            // Looking first also guards a store that ignores the condition on the write.
            if (!endsAt(last.mark())) {
                return Optional.empty();
            }
            finishUnlessSuperseded(last, entry.run());
        }
        String name = nameOf(entry.mark().warehouseId(), entry.mark().entry());
        boolean written = records.create(name, Json.TEXT.writeValueAsBytes(new Stored(FORMAT.version(), entry, files)))
                || read(name, false).entry().nonce().equals(entry.nonce());
        return written ? Optional.of(entry) : Optional.empty();
    }

    /** A run whose files are gone is left as it is. Its entry keeps its numbers, and a ledger shows it as missing. */
    private void finishUnlessSuperseded(Entry last, @Nullable Receipt next) {
        Receipt run = last.run();
        if (run == null
                || last.equals(finished)
                || (next != null && next.runId().equals(run.runId()))) {
            return;
        }
        if (warehouse.find(run.key()).isPresent() && run.retention() == Retention.KEPT) {
            return;
        }
        List<OutputFile> files = filesOf(last);
        if (!new Tombstones(records).has(run)
                && warehouse.missing(run.runId(), files).isEmpty()) {
            finish(last, new Publication(run, files));
        }
    }

    private String identify(String id) {
        var _ = records.create(IDENTITY, Json.TEXT.writeValueAsBytes(new Identity(FORMAT.version(), id)));
        return identity().orElseThrow(() -> vanished(IDENTITY));
    }

    private static SortedMap<String, Long> merged(@Nullable Entry last, SortedMap<String, Long> series) {
        SortedMap<String, Long> all = new TreeMap<>(series);
        if (last != null) {
            last.series().forEach((name, end) -> all.merge(name, end, Math::max));
        }
        return Collections.unmodifiableSortedMap(all);
    }

    private Stored read(String name, boolean withFiles) {
        return records.parse(name, in -> parse(in, name, withFiles)).orElseThrow(() -> vanished(name));
    }

    private static Stored parse(InputStream in, String name, boolean withFiles) throws IOException {
        try (JsonParser parser = Json.TEXT.createParser(in)) {
            parser.nextToken();
            FORMAT.check(Manifest.field(parser, "format", Integer.class, name), name);
            return new Stored(
                    FORMAT.version(),
                    Manifest.field(parser, "entry", Entry.class, name),
                    withFiles ? List.of(Manifest.field(parser, "files", OutputFile[].class, name)) : List.of());
        } catch (JacksonException e) {
            throw new IOException(name + " cannot be parsed: " + e.getOriginalMessage(), e);
        }
    }

    private static ReckonException vanished(String name) {
        return new ReckonException(ReckonException.Kind.TRANSIENT, "The warehouse's " + name + " has vanished");
    }

    private static String prefixOf(String warehouseId) {
        return "log-" + warehouseId + "-";
    }

    private static String nameOf(String warehouseId, long entry) {
        return String.format(Locale.ROOT, "%s%010d.json", prefixOf(warehouseId), entry);
    }
}
