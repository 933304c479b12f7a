package reckon.coordinator;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.commons.codec.digest.DigestUtils;
import reckon.api.PipelineRequest;
import reckon.input.RowSampler;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Json;
import reckon.plan.Pipeline;
import reckon.plan.PublishedPath;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.Source.PinnedFile;
import reckon.plan.SourceSpec;
import reckon.plan.StagePlan;
import reckon.plan.night.InputRecord;
import reckon.plan.night.Night;
import reckon.plan.night.RowSample;
import reckon.planner.Planned;
import reckon.planner.estimate.Lookup;
import reckon.planner.estimate.PossibleEvents;
import reckon.planner.rewrite.LeavesOutBilled;
import reckon.planner.rewrite.NumberedColumns;
import reckon.planner.rewrite.PickedDay;
import reckon.planner.rewrite.ReadFields;
import reckon.sql.Wording;

/** A planned submission, and what it bills. Ledgers and warehouses store its hashes, so their recipes never change. */
final class Billing {
    /** A late file or a quiet night can change which source is the largest. */
    private static final int SAMPLED_SOURCES = 3;
    /** Up to these sizes, a second pass over a source takes less than a second of one core. */
    private static final long SMALL_BYTES = 64 << 20;

    private static final long SMALL_ROWS = 4_000_000;
    /** A likely reference table is worth that pass up to so many times those sizes. */
    private static final int REFERENCE_FACTOR = 16;
    /** With so many possible values for each row, two nights share at most a quarter of their rows by chance. */
    private static final double VALUES_PER_ROW = 4;

    private static final int LEAST_REPEATS = 3;
    private static final int HASH_DIGITS = 32;
    /** The spellings of one day. */
    private static final Pattern DATE =
            Pattern.compile("\\A\\s*(\\d{4})[-/]0?(\\d{1,2})[-/]0?(\\d{1,2})([ T]00:00(:00)?)?\\s*\\z");

    private final PipelineRequest request;
    private final Planned planned;
    private final List<Source> sources;
    private final SortedMap<String, String> variables;
    private final List<Night.Billed> sampled = new ArrayList<>();
    private final List<Source> othersTables;
    private final boolean rollsUp;
    private final boolean leavesOutBilled;
    private final List<String> leavesOut;
    private final SortedMap<String, List<String>> numberedColumns;

    Billing(PipelineRequest request, Planning planning) {
        this.request = request;
        planned = planOf(planning);
        sources = new ArrayList<>(planned.plan().sources());
        variables = Wording.variablesRead(request.sql(), request.variables());
        numberedColumns = NumberedColumns.of(planning.pipeline());
        List<Integer> bySize = scannedSources(planned.plan()).stream()
                .filter(index -> sources.get(index).rows() > 0 && !isOwnTable(index))
                .sorted(Comparator.comparingLong(index -> -sources.get(index).rows()))
                .toList();
        othersTables = bySize.stream()
                .map(sources::get)
                .filter(source -> source.spec().published())
                .toList();
        rollsUp = !bySize.isEmpty()
                && sources.get(bySize.getFirst()).spec().published()
                && !isReferenceTable(bySize, planning);
        leavesOutBilled = LeavesOutBilled.in(planning.pipeline(), this::isOwnTable, index -> !isOwnTable(index));
        // A table's former name is not the pipeline's own. Only what it bills from cannot be such a table.
        IntPredicate isInput =
                index -> !sources.get(index).spec().published() || (rollsUp && index == bySize.getFirst());
        leavesOut = Planning.publishedPaths(IntStream.range(0, sources.size())
                .filter(index -> !isInput.test(index)
                        && LeavesOutBilled.in(planning.pipeline(), other -> other == index, isInput))
                .mapToObj(sources::get)
                .toList());
        if (drawsNumbers() || leavesOutBilled) {
            List<Source> read = ReadFields.of(planning.pipeline());
            List<Integer> inputs = bySize.stream()
                    .filter(index -> !sources.get(index).spec().published())
                    .limit(SAMPLED_SOURCES)
                    .toList();
            inputs.forEach(index -> sample(index, read.get(index), inputs, planning));
        }
    }

    private static Planned planOf(Planning planning) {
        Pipeline pipeline = planning.pipeline();
        Pipeline telling = IntStream.range(0, pipeline.sources().size())
                .boxed()
                .filter(index -> !pipeline.sources().get(index).spec().published())
                .max(Comparator.comparingLong(
                        index -> pipeline.sources().get(index).rows()))
                .map(largest -> PickedDay.tell(pipeline, largest, planning.statistics(), planning.options()))
                .orElse(pipeline);
        return new Planning(telling, planning.statistics(), planning.options()).plan();
    }

    Planned planned() {
        return planned;
    }

    /** The plan, whose scans take the samples. */
    StagePlan stages() {
        StagePlan plan = planned.plan();
        return new StagePlan(List.copyOf(sources), plan.stages(), plan.edges(), plan.rounds(), plan.tables());
    }

    SortedMap<String, PinnedFile> files() {
        return InputRecord.pinnedFiles(sources);
    }

    boolean drawsNumbers() {
        return planned.plan().drawsNumbers();
    }

    SortedMap<String, List<String>> numberedColumns() {
        return numberedColumns;
    }

    boolean leavesOutBilled() {
        return leavesOutBilled;
    }

    SortedMap<String, String> variablesRead() {
        return variables;
    }

    /** Whether it is a roll-up, or leaves out what it billed, and reads another pipeline's table of this run. */
    boolean takesIn(String key) {
        return (rollsUp || leavesOutBilled) && othersFiles().stream().anyMatch(path -> path.startsWith(key + "/"));
    }

    /** @param distinguish makes the identity differ from those of runs whose files only look the same */
    Night night(Instant now, UnaryOperator<String> distinguish, String formerDigest) {
        List<Object> work = leavesOutBilled
                ? List.of(request.sql(), request.variables())
                : List.of(Wording.tokens(request.sql()), variables);
        SortedMap<String, String> values = new TreeMap<>();
        variables.forEach(
                (name, value) -> values.put(name, hashOf(DATE.matcher(value).replaceFirst("$1-$2-$3"))));
        return new Night(
                request.timeZone(),
                hashOf(List.of(request.sql(), request.variables(), describe(file -> ""))),
                drawsNumbers()
                        ? distinguish.apply(hashOf(List.of(work, describe(PinnedFile::fingerprint), othersFiles())))
                        : "",
                formerDigest,
                request.again(),
                leavesOut,
                values,
                hashOf(List.of(
                        Wording.tokens(drawsNumbers() ? request.sql() : withoutTableNames()),
                        values,
                        Wording.readsClock(request.sql())
                                ? LocalDate.ofInstant(now, ZoneOffset.UTC) + request.timeZone()
                                : "")),
                rollsUp ? hashOf(othersFiles()) : "",
                List.copyOf(sampled),
                "");
    }

    /** Only where a name is sure to mean the table: a column or a text of that name can be what two pipelines differ in. */
    private String withoutTableNames() {
        String sql = request.sql();
        for (StagePlan.Table table : planned.plan().tables()) {
            String name = Pattern.quote(table.name());
            sql = sql.replaceAll("(?i)\\b(TABLE|FROM|JOIN)\\s+(\"" + name + "\"|" + name + "\\b)", "$1 _")
                    .replaceAll("('published/[^']*/)" + name + "(?=[/'])", "$1_");
        }
        return sql;
    }

    static String hashOf(Object value) {
        return DigestUtils.sha256Hex(Json.TEXT.writeValueAsBytes(value)).substring(0, HASH_DIGITS);
    }

    /** Rates that another pipeline publishes can be larger than a night, and new ones make no other night. */
    private boolean isReferenceTable(List<Integer> bySize, Planning planning) {
        return bySize.stream().anyMatch(index -> !sources.get(index).spec().published())
                && Lookup.servesManyRows(bySize.getFirst(), planning.pipeline(), planning.statistics());
    }

    private void sample(int index, Source read, List<Integer> inputs, Planning planning) {
        Source source = sources.get(index);
        boolean small = isWithin(1, source);
        Optional<Lookup> lookup = sampled.isEmpty() && isWithin(REFERENCE_FACTOR, source)
                ? Lookup.into(index, planning.pipeline(), planning.statistics())
                : Optional.empty();
        // Otherwise nothing could tell the next night from this one.
        boolean whole = small
                || lookup.filter(Lookup::likely).isPresent()
                || (variables.isEmpty() && sampled.isEmpty() && readsRepeatingRows(index, read, planning));
        lookup = lookup.filter(_ -> whole);
        sources.set(
                index,
                RowSampler.ask(
                        source,
                        whole ? RowSampler.Depth.WHOLE : RowSampler.Depth.SCANNED,
                        lookup.map(Lookup::keys).orElse(List.of())));
        boolean text = source.spec().format() == SourceSpec.Format.CSV;
        sampled.add(new Night.Billed(
                index,
                source.spec().globs().getFirst() + (source.spec().globs().size() > 1 ? " and others" : ""),
                RowSampler.fieldsOf(source, read),
                text
                        ? ""
                        : hashOf(source.fields().stream()
                                .map(field -> field.type().sql())
                                .sorted()
                                .toList()),
                hashOf(List.of(source.spec().options(), text ? request.timeZone() : "")),
                source.rows(),
                lookup.map(Lookup::by).orElse(null),
                sampled.isEmpty() && !variables.isEmpty()
                        ? PossibleEvents.among(
                                inputs.subList(1, inputs.size()), index, planning.pipeline(), planning.statistics())
                        : null,
                small ? null : RowSampler.filesOf(source),
                RowSample.NONE));
    }

    private static boolean isWithin(int factor, Source source) {
        return source.rows() <= factor * SMALL_ROWS
                && source.files().stream().mapToLong(PinnedFile::bytes).sum() <= factor * SMALL_BYTES;
    }

    /** Whether the columns that are read have too few values to tell one row from another. */
    private static boolean readsRepeatingRows(int index, Source read, Planning planning) {
        List<Expr> columns = IntStream.range(0, read.fields().size())
                .<Expr>mapToObj(field -> new Column(
                                field,
                                read.fields().get(field).name(),
                                read.fields().get(field).type())
                        .ref())
                .toList();
        return columns.isEmpty()
                || planning.statistics()
                        .keys(index, columns, Expr.Literal.TRUE)
                        .filter(keys -> {
                            // By the birthday rule, n draws from d values repeat about n * n / 2d times.
                            double repeats = keys.sightings() - keys.distinct();
                            double values = (double) keys.sightings() * keys.sightings() / (2 * repeats);
                            return repeats >= LEAST_REPEATS && values < VALUES_PER_ROW * read.rows();
                        })
                        .isPresent();
    }

    private static List<Integer> scannedSources(StagePlan plan) {
        return plan.stages().stream()
                .flatMap(stage -> stage.steps().stream())
                .flatMap(step -> step.body().operators())
                .<Integer>mapMulti((rel, indexes) -> {
                    if (rel instanceof Rel.Scan scan) {
                        indexes.accept(scan.source());
                    }
                })
                .distinct()
                .sorted()
                .filter(index -> !plan.sources().get(index).spec().options().containsKey(SourceSpec.REJECTS))
                .toList();
    }

    private boolean isOwnTable(int index) {
        Source source = sources.get(index);
        return source.spec().published()
                && source.spec().globs().stream()
                        .map(PublishedPath::new)
                        .anyMatch(path ->
                                planned.plan().tables().stream().anyMatch(table -> path.matchesTable(table.name())));
    }

    private List<String> othersFiles() {
        return othersTables.stream()
                .flatMap(source -> source.files().stream())
                .map(file -> file.path() + " " + file.bytes() + " " + file.fingerprint())
                .distinct()
                .sorted()
                .toList();
    }

    private List<String> describe(Function<PinnedFile, String> version) {
        return files().values().stream()
                .map(file -> file.path() + " " + file.bytes() + " " + version.apply(file))
                .toList();
    }
}
