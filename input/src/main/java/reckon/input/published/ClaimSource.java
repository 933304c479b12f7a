package reckon.input.published;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.input.Database;
import reckon.input.Parallel;
import reckon.input.pin.PublishedFile;
import reckon.input.site.LocalSite;
import reckon.plan.Column;
import reckon.plan.Json;
import reckon.plan.Lists;
import reckon.plan.Pinning;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Span;
import reckon.plan.Split;
import reckon.plan.StoredFormat;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.Type;
import reckon.plan.index.Claims;
import reckon.plan.index.IndexHistory.Held;
import reckon.sql.write.PublishedTypes;
import reckon.warehouse.ClaimFiles;
import reckon.warehouse.Warehouse;

/**
 * The claims of earlier runs as a source. The leader makes it from the ledger alone, with a line for each run. Only a scan
 * finds the files, and only of those runs whose spans its filters do not rule out.
 *
 * <p>In place of files it has {@link Claims#SORTED} and {@link Claims#UNSORTED}, whose pieces are shares of their keys.
 */
public final class ClaimSource {
    private static final long KEYS_A_PIECE = 1 << 20;
    private static final int LINES_A_PAGE = 64;
    private static final int LISTS_AT_ONCE = 16;
    private static final LocalDate LAST_DAY = LocalDate.of(9999, 12, 31);
    private static final StoredFormat LINES = new StoredFormat(1);
    private static final int MOST_PACKED = 4096;

    /** By their first runs. All pages but the last are the same as the night before. */
    private static final Map<Held, Packed> PACKED = new ConcurrentHashMap<>();

    private record Packed(List<Held> runs, String lines, long count, List<Span> spans) {}

    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    @JsonPropertyOrder({"run", "folder", "count", "spans"})
    private record Line(String run, String folder, long count, List<Span> spans) {}

    /** Sums up a number of lines, which a scan parses only if these spans pass. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    @JsonPropertyOrder({"name", "count", "spans"})
    private record Page(String name, long count, List<Span> spans) {}

    /** @param first how many keys of its kind lie before this run's */
    private record Share(Line line, long first, long from, long to) {}

    /** Whether values between these ends may pass a scan's filters. */
    public interface Test {
        boolean mayPass(Function<Column, Optional<Vector>> ends);
    }

    private ClaimSource() {}

    /** It does no I/O. */
    public static Source of(SourceSpec spec, List<Held> runs, List<Type> types) {
        List<Held> sorted = new ArrayList<>();
        List<Held> unsorted = new ArrayList<>();
        for (Held held : runs) {
            if (held.claims().hasFiles()) {
                (held.claims().isSorted() ? sorted : unsorted).add(held);
            }
        }
        SortedMap<String, String> packed = new TreeMap<>();
        List<Page> pages = write(Claims.SORTED, sorted, packed);
        List<Source.PinnedFile> kinds =
                List.of(kind(Claims.SORTED, pages), kind(Claims.UNSORTED, write(Claims.UNSORTED, unsorted, packed)));
        long bytes = kinds.stream().mapToLong(Source.PinnedFile::bytes).sum();
        List<Source.Field> keys = IntStream.range(0, types.size())
                .mapToObj(i -> new Source.Field(Claims.keyName(i), types.get(i), bytes / types.size()))
                .toList();

        String greatest =
                unsorted.isEmpty() ? greatestOf(pages, types.getFirst()).orElse(null) : null;
        return new Source(
                spec,
                Lists.join(keys, List.of(new Source.Field(Claims.HOLDER, Type.VARCHAR, 0))),
                kinds,
                new Pinning.ClaimPages(packed, greatest));
    }

    private static List<Page> write(String kind, List<Held> runs, SortedMap<String, String> packed) {
        List<Page> pages = new ArrayList<>();
        for (int first = 0; first < runs.size(); first += LINES_A_PAGE) {
            Packed page = packedOnce(runs.subList(first, Math.min(runs.size(), first + LINES_A_PAGE)));
            String name = kind + " " + pages.size();
            packed.put(name, page.lines);
            pages.add(new Page(name, page.count, page.spans));
        }
        packed.put(kind, Json.TEXT.writeValueAsString(pages));
        return pages;
    }

    private static Packed packedOnce(List<Held> runs) {
        if (PACKED.size() > MOST_PACKED) {
            PACKED.clear();
        }
        return PACKED.compute(
                runs.getFirst(), (_, known) -> known != null && known.runs.equals(runs) ? known : pack(runs));
    }

    private static Packed pack(List<Held> runs) {
        List<Line> lines = Lists.map(
                runs,
                held -> new Line(
                        held.run(),
                        Objects.requireNonNull(held.claims().folder()),
                        held.claims().count(),
                        held.claims().spans()));
        return new Packed(
                List.copyOf(runs),
                Base64.getEncoder().encodeToString(LINES.pack(lines)),
                lines.stream().mapToLong(Line::count).sum(),
                Span.ofAll(Lists.map(lines, Line::spans)));
    }

    private static Optional<String> greatestOf(List<Page> sorted, Type type) {
        return sorted.stream()
                .map(page -> Span.of(Claims.keyName(0), page.spans).orElseThrow())
                .max(Span.BY_GREATEST)
                .map(span -> switch (type.kind()) {
                    case TINYINT, SMALLINT, INTEGER, BIGINT, VARCHAR -> span.greatest();
                    case DATE -> dayOf(Long.parseLong(span.greatest()));
                    default -> null;
                });
    }

    /** Null beyond the years of four digits, as for infinity. */
    private static @Nullable String dayOf(long epochDay) {
        return epochDay >= 0 && epochDay <= LAST_DAY.toEpochDay()
                ? LocalDate.ofEpochDay(epochDay).toString()
                : null;
    }

    private static Source.PinnedFile kind(String name, List<Page> pages) {
        long keys = pages.stream().mapToLong(Page::count).sum();
        return new Source.PinnedFile(
                name, keys * Integer.BYTES, "", keys, (int) Math.ceilDiv(keys, KEYS_A_PIECE), List.of());
    }

    /** Every piece of every file. */
    public static List<Split> whole(Source source) {
        return IntStream.range(0, source.files().size())
                .mapToObj(file -> new Split(file, 0, source.files().get(file).pieces()))
                .toList();
    }

    /** A source of the real files that start in these splits, and may have a passing key. It blocks. */
    public static Source filesOf(String warehouse, Source claims, List<Split> splits, Test test) {
        Predicate<List<Span>> wanted = spans -> test.mayPass(column -> Span.of(column.name(), spans)
                .filter(_ -> PublishedTypes.of(column.type()).equals(column.type()) && !Vectors.isWide(column.type()))
                .map(OutlinedFiles::endsOf));
        List<Share> shares = splits.stream()
                .flatMap(split -> sharesOf(claims, split, wanted).stream())
                .toList();
        ClaimFiles store = Warehouse.open(warehouse).claims();
        List<PublishedFile> files = Parallel.map(shares, LISTS_AT_ONCE, share -> filesOf(store, share, wanted)).stream()
                .flatMap(List::stream)
                .toList();
        if (files.isEmpty()) {
            return new Source(claims.spec(), claims.fields(), List.of(), Pinning.NONE);
        }
        try (LocalSite site = new LocalSite();
                Database database = Database.borrowed()) {
            Source found = new PublishedSources(warehouse, site, database)
                    .pin(claims.spec(), files)
                    .source();
            return new Source(claims.spec(), claims.fields(), found.files(), found.pinning());
        }
    }

    private static List<Share> sharesOf(Source claims, Split split, Predicate<List<Span>> wanted) {
        List<Share> shares = new ArrayList<>();
        long from = split.firstPiece() * KEYS_A_PIECE;
        long to = split.endPiece() * KEYS_A_PIECE;
        long start = 0;
        Map<String, String> packed = ((Pinning.ClaimPages) claims.pinning()).pages();
        String pages = packed.get(claims.files().get(split.file()).path());
        for (Page page : Json.TEXT.readValue(pages, Page[].class)) {
            if (start < to && start + page.count > from && wanted.test(page.spans)) {
                long first = start;
                for (Line line : LINES.unpack(
                        Base64.getDecoder().decode(packed.get(page.name)), Line[].class, "A page of claims")) {
                    if (first < to && first + line.count > from && wanted.test(line.spans)) {
                        shares.add(new Share(line, first, from, to));
                    }
                    first += line.count;
                }
            }
            start += page.count;
        }
        return shares;
    }

    private static List<PublishedFile> filesOf(ClaimFiles store, Share share, Predicate<List<Span>> wanted) {
        List<PublishedFile> files = new ArrayList<>();
        long first = share.first;
        for (PublishedFile file : PublishedFile.ofClaims(store, share.line.run, share.line.folder, share.line.count)) {
            OutputFile written = file.written();
            if (first >= share.from
                    && first < share.to
                    && written.rows() > 0
                    && (written.outline() == null
                            || wanted.test(written.outline().spans()))) {
                files.add(file);
            }
            first += written.rows();
        }
        return files;
    }
}
