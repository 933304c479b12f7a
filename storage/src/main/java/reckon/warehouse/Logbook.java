package reckon.warehouse;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.plan.Json;
import reckon.plan.ReckonException;
import reckon.plan.StoredFormat;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.WarehouseMark;
import reckon.plan.index.Amendment;
import reckon.plan.published.Publication;
import reckon.plan.published.Receipt;
import reckon.s3.S3Store;
import tools.jackson.core.JacksonException;

/**
 * A warehouse's identity, and its own numbered list of what ledgers have done to it. Each number can be written once,
 * and a run gets its entry as soon as it is committed. So the check that a leader still owns the warehouse and its
 * decision to publish are one write: after a takeover the old ledger finds its next number taken. A recovery does what
 * the entries before its own say, so a writer that was paused after its entry can only repeat what has been done.
 *
 * <p>Any thread of any process may call, and every call blocks.
 */
public final class Logbook {
    static final String IDENTITY = "identity.json";
    private static final String PREFIX = "log-";
    private static final Pattern NAME = Pattern.compile(PREFIX + "(.+)-([0-9]{10})\\.json");
    private static final StoredFormat FORMAT = new StoredFormat(5, 1);
    private static final SealedJson<Entry> FORM = new SealedJson<>(FORMAT, 4, "entry", Entry.class);
    private static final int LISTED_WHOLE = 128;

    /**
     * @param nonce tells a writer its own entry from an equal one
     * @param series the last number that anyone may have seen, which leaves out those of a run that is not visible yet
     * @param run one that is to be published, or that is void; null for a takeover, series that have moved, or amendments
     * @param amendments to the unique indexes
     * @param holes of a takeover, the numbers of the earlier entries that it has given up
     */
    public record Entry(
            WarehouseMark mark,
            String ledgerId,
            String nonce,
            SortedMap<String, Long> series,
            @Nullable Receipt run,
            List<Amendment.Batch> amendments,
            List<Long> holes) {
        public Entry {
            amendments = Objects.requireNonNullElse(amendments, List.of());
            holes = Objects.requireNonNullElse(holes, List.of());
        }

        private Entry abridgedTo(SortedMap<String, Long> kept) {
            return new Entry(mark, ledgerId, nonce, kept, run == null ? null : Abridged.of(run), amendments, holes);
        }
    }

    /**
     * A part of the logbook.
     *
     * @param entries oldest first, after those of any other warehouse that was copied into the same place. Their runs are
     *     {@link Abridged}, and only the last and the known one have their series.
     * @param last the latest that can be read
     * @param length the number of the latest, whether it can be read or not
     * @param damage what is wrong with each that cannot, unless a recovery has gone on without it
     * @param series the last number that any of the entries knew of each
     */
    public record Reading(
            List<Entry> entries,
            @Nullable Entry last,
            long length,
            List<String> damage,
            SortedMap<String, Long> series) {
        public Reading(List<Entry> entries, @Nullable Entry last, long length, List<String> damage) {
            this(
                    entries,
                    last,
                    length,
                    damage,
                    entries.stream().map(Entry::series).reduce(Collections.emptySortedMap(), Logbook::merged));
        }

        /**
         * The numbers of the entries that are missing before the last, unless a recovery has gone on without them.
         *
         * @param known as it was given to {@link #read}
         */
        public List<Long> holesSince(@Nullable WarehouseMark known) {
            if (last == null) {
                return List.of();
            }
            String id = last.mark().warehouseId();
            Set<Long> explained = new HashSet<>();
            for (Entry entry : entries) {
                if (entry.mark().warehouseId().equals(id)) {
                    explained.add(entry.mark().entry());
                    explained.addAll(entry.holes());
                }
            }
            return LongStream.range(
                            known != null && known.warehouseId().equals(id) ? known.entry() : 1,
                            last.mark().entry())
                    .filter(number -> !explained.contains(number))
                    .boxed()
                    .toList();
        }

        /** Those that a takeover after this reading of the whole logbook gives up: the holes, and a damaged end. */
        List<Long> lacking() {
            long readable = last == null ? 0 : last.mark().entry();
            return Stream.concat(
                            holesSince(null).stream(),
                            LongStream.rangeClosed(readable + 1, length).boxed())
                    .toList();
        }

        public List<Amendment.Batch> amendments() {
            return entries.stream()
                    .flatMap(entry -> entry.amendments().stream())
                    .toList();
        }

        public List<Receipt> receipts() {
            return entries.stream()
                    .flatMap(entry -> Stream.ofNullable(entry.run()))
                    .toList();
        }
    }

    private record Identity(int format, String id) {}

    private final Records records;

    public Logbook(Warehouse warehouse) {
        this.records = warehouse.records();
    }

    static boolean owns(String record) {
        return record.equals(IDENTITY) || record.startsWith(PREFIX);
    }

    /** A founding that was cut short leaves the identity alone. Names with a dot in front are other programs'. */
    static boolean showsUse(String record) {
        return !record.isEmpty() && !record.equals(IDENTITY) && !record.startsWith(".");
    }

    /** Empty for a place that no ledger has taken yet. */
    public Optional<String> identity() {
        return records.parse(IDENTITY, in -> parseIdentity(in.readAllBytes())).map(identity -> {
            FORMAT.check(identity.format(), IDENTITY);
            return identity.id();
        });
    }

    /** Else the place is not mounted, or no warehouse, and what it lacks tells nothing of a run. */
    public boolean isThere() {
        return records.exists(IDENTITY);
    }

    private static Identity parseIdentity(byte[] bytes) {
        String damaged = ("The warehouse's %s/%s is damaged. Restore that file, or delete it and run"
                        + " `reckon coordinator recover --accept-loss`, which loses no run.")
                .formatted(Records.FOLDER, IDENTITY);
        try {
            return Optional.ofNullable(Json.TEXT.readValue(bytes, Identity.class))
                    .filter(identity -> identity.id() != null)
                    .orElseThrow(() -> new ReckonException(ReckonException.Kind.DATA, damaged));
        } catch (JacksonException e) {
            throw new ReckonException(ReckonException.Kind.DATA, damaged, e);
        }
    }

    /** The entries from the known one on, and the last in any case. All of them if none of this logbook is known. */
    public Reading read(@Nullable WarehouseMark known) {
        String id = identity().orElse("");
        List<String> names = new ArrayList<>();
        SortedMap<Long, String> own = list(known, id, names::add);
        long length = own.isEmpty() ? 0 : own.lastKey();
        long first = known != null && known.warehouseId().equals(id) ? Math.min(known.entry(), length) : 1;
        if (length > 0 && own.tailMap(first).size() <= length - first) {
            // A folder's listing can show an entry that came meanwhile, and not the one before. By now both are there.
            own.putAll(list(known, id, _ -> {}).headMap(length));
        }
        names.addAll(own.tailMap(first).values());
        SortedMap<String, String> damage = new ConcurrentSkipListMap<>();
        List<Entry> entries = new ArrayList<>();
        SortedMap<String, Long> series = new TreeMap<>();
        Requests.inOrder(names, name -> unlessDamaged(name, damage))
                .flatMap(Optional::stream)
                .forEachOrdered(entry -> {
                    entry.series().forEach((name, end) -> series.merge(name, end, Math::max));
                    if (!entries.isEmpty() && !entries.getLast().mark().equals(known)) {
                        entries.add(entries.removeLast().abridgedTo(Collections.emptySortedMap()));
                    }
                    entries.add(entry.abridgedTo(entry.series()));
                });
        damage.keySet().retainAll(own.values());
        entries.stream()
                .filter(entry -> entry.mark().warehouseId().equals(id))
                .forEach(entry -> entry.holes().forEach(givenUp -> damage.remove(nameOf(id, givenUp))));
        Entry last =
                entries.isEmpty() || !entries.getLast().mark().warehouseId().equals(id) ? null : entries.getLast();
        return new Reading(entries, last, length, List.copyOf(damage.values()), series);
    }

    /** @param onForeign is given the entries of other warehouses */
    private SortedMap<Long, String> list(@Nullable WarehouseMark known, String id, Consumer<String> onForeign) {
        SortedMap<Long, String> own = new TreeMap<>();
        for (String name : namesFor(known, id)) {
            Matcher parts = NAME.matcher(name);
            if (parts.matches() && parts.group(1).equals(id)) {
                own.put(Long.valueOf(parts.group(2)), name);
            } else if (parts.matches()) {
                onForeign.accept(name);
            }
        }
        return own;
    }

    /** Of a long logbook that still has the known entry, only the end is listed. */
    private List<String> namesFor(@Nullable WarehouseMark known, String id) {
        if (known != null && known.warehouseId().equals(id) && known.entry() > LISTED_WHOLE) {
            List<String> end = records.namesAfter(PREFIX + id, nameOf(id, known.entry() - 1));
            if (end.contains(nameOf(id, known.entry()))) {
                return end;
            }
        }
        return records.names(PREFIX);
    }

    private Optional<Entry> unlessDamaged(String name, Map<String, String> damage) {
        try {
            return Optional.of(read(name, false).head());
        } catch (ReckonException e) {
            if (!isDamage(e)) {
                throw e;
            }
            damage.put(name, e.getMessage());
            return Optional.empty();
        }
    }

    /** A recovery goes on without a damaged entry, and must not do so with one that the store has only refused. */
    private static boolean isDamage(ReckonException failure) {
        return failure.kind() == ReckonException.Kind.DATA && !S3Store.isRefusal(failure);
    }

    public boolean has(WarehouseMark mark) {
        return records.exists(nameOf(mark.warehouseId(), mark.entry()));
    }

    /** Names would not tell: a backup that is copied over the warehouse brings its own identity and entries. */
    public boolean endsAt(Entry entry) {
        WarehouseMark mark = entry.mark();
        List<BooleanSupplier> looks = List.of(
                () -> identity().equals(Optional.of(mark.warehouseId())),
                () -> holds(entry),
                () -> records.isFree(nameOf(mark.warehouseId(), mark.entry() + 1)));
        return !Requests.forEach(looks, BooleanSupplier::getAsBoolean).contains(false);
    }

    /** After a restore, the former warehouse has an entry of the same number, from an earlier epoch. A damaged one tells nothing. */
    public boolean hasInItsEpoch(WarehouseMark mark) {
        return has(mark) && !holds(mark, found -> !found.mark().equals(mark));
    }

    private boolean holds(Entry entry) {
        return holds(entry.mark(), found -> found.nonce().equals(entry.nonce()));
    }

    private boolean holds(WarehouseMark mark, Predicate<Entry> isIt) {
        String name = nameOf(mark.warehouseId(), mark.entry());
        try {
            return records.parse(name, in -> FORM.read(in, name, false))
                    .filter(stored -> isIt.test(stored.head()))
                    .isPresent();
        } catch (ReckonException e) {
            if (!isDamage(e)) {
                throw e;
            }
            return false;
        }
    }

    /** Why this place lacks an entry, as the end of a sentence about it. */
    public String describeAgainst(WarehouseMark mark) {
        return identity()
                .map(id -> id.equals(mark.warehouseId()) ? "is an older copy" : "is another cluster's")
                .orElse("is empty, not mounted, or an older copy without an identity");
    }

    /**
     * Starts a new epoch, and gives the warehouse an identity if it has none. Empty if another writer came first,
     * or if the logbook must be read again under that identity.
     *
     * @param known the last entry that the ledger knows, which this copy of the warehouse may lack
     */
    public Optional<Entry> takeOver(
            Reading before, @Nullable WarehouseMark known, String ledgerId, SortedMap<String, Long> series) {
        String id = identity().orElseGet(() -> identify(known == null ? formerId(before) : known.warehouseId()));
        if (before.last() == null
                && before.entries().stream()
                        .anyMatch(entry -> entry.mark().warehouseId().equals(id))) {
            return Optional.empty();
        }
        long epoch = before.entries().stream()
                .mapToLong(entry -> entry.mark().epoch())
                .reduce(known == null ? 0 : known.epoch(), Math::max);
        WarehouseMark mark = new WarehouseMark(id, epoch + 1, before.length() + 1);
        // Looking first also guards a store that ignores the condition on the write.
        return has(mark)
                ? Optional.empty()
                : write(
                        new Entry(
                                mark,
                                ledgerId,
                                Names.unique(),
                                merged(before.series(), series),
                                null,
                                List.of(),
                                before.lacking()),
                        List.of());
    }

    /** Clients find their notes by the id, so a warehouse that has lost its identity takes that of its latest entry. */
    private static String formerId(Reading found) {
        return found.entries().stream()
                .map(Entry::mark)
                .max(Comparator.comparingLong(WarehouseMark::epoch).thenComparingLong(WarehouseMark::entry))
                .map(WarehouseMark::warehouseId)
                .orElseGet(() -> UUID.randomUUID().toString());
    }

    /**
     * Goes on in the epoch of the last entry. Empty if that is no longer the last.
     *
     * @param run one that is committed, or void
     */
    public Optional<Entry> append(Entry last, SortedMap<String, Long> series, @Nullable Publication run) {
        return append(last, series, run, List.of());
    }

    /** Likewise, with an entry that amends the indexes. */
    public Optional<Entry> amend(Entry last, List<Amendment.Batch> amendments) {
        return append(last, last.series(), null, amendments);
    }

    private Optional<Entry> append(
            Entry last, SortedMap<String, Long> series, @Nullable Publication run, List<Amendment.Batch> amendments) {
        WarehouseMark mark = new WarehouseMark(
                last.mark().warehouseId(), last.mark().epoch(), last.mark().entry() + 1);
        Entry entry = new Entry(
                mark,
                last.ledgerId(),
                Names.unique(),
                merged(last.series(), series),
                run == null ? null : run.receipt(),
                amendments,
                List.of());
        return endsAt(last) ? write(entry, run == null ? List.of() : run.files()) : Optional.empty();
    }

    public List<OutputFile> filesOf(Entry entry) {
        return read(nameOf(entry), true).files();
    }

    private Optional<Entry> write(Entry entry, List<OutputFile> files) {
        byte[] bytes = Json.TEXT.writeValueAsBytes(FORM.of(entry, files));
        return records.create(nameOf(entry), bytes) || holds(entry) ? Optional.of(entry) : Optional.empty();
    }

    private String identify(String id) {
        var _ = records.create(IDENTITY, Json.TEXT.writeValueAsBytes(new Identity(FORMAT.version(), id)));
        return identity().orElseThrow(() -> vanished(IDENTITY));
    }

    /** The further end of each series. */
    public static SortedMap<String, Long> merged(SortedMap<String, Long> before, SortedMap<String, Long> series) {
        SortedMap<String, Long> all = new TreeMap<>(series);
        before.forEach((name, end) -> all.merge(name, end, Math::max));
        return Collections.unmodifiableSortedMap(all);
    }

    private SealedJson.Contents<Entry> read(String name, boolean withFiles) {
        return records.parse(name, in -> FORM.read(in, name, withFiles)).orElseThrow(() -> vanished(name));
    }

    private static ReckonException vanished(String name) {
        return new ReckonException(ReckonException.Kind.TRANSIENT, "The warehouse's " + name + " has vanished");
    }

    private static String nameOf(Entry entry) {
        return nameOf(entry.mark().warehouseId(), entry.mark().entry());
    }

    private static String nameOf(String warehouseId, long entry) {
        return String.format(Locale.ROOT, "%s%s-%010d.json", PREFIX, warehouseId, entry);
    }
}
