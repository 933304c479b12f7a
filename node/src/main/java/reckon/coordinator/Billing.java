package reckon.coordinator;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.api.PipelineRequest;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.PublishedPath;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.Source.PinnedFile;
import reckon.plan.SourceSpec;
import reckon.plan.StagePlan;
import reckon.plan.Zones;
import reckon.plan.night.Billed;
import reckon.plan.night.Choice;
import reckon.plan.night.InputRecord;
import reckon.plan.night.Night;
import reckon.planner.Planned;
import reckon.planner.Planner;
import reckon.planner.rewrite.BilledAgain;
import reckon.planner.rewrite.Conditions;
import reckon.planner.rewrite.FilterConstants;
import reckon.planner.rewrite.LeavesOutBilled;
import reckon.planner.rewrite.NumberedColumns;
import reckon.planner.rewrite.PickedDay;
import reckon.sql.Wording;

/** A planned submission, and what it bills. Ledgers and warehouses store its hashes, so their recipes never change. */
final class Billing {
    private record Plans(Pipeline rewritten, Planned planned) {}

    private final PipelineRequest request;
    private final Planned planned;
    private final List<Source> sources;
    private final SortedMap<String, String> variables;
    private final List<Billed> billed;
    private final List<Source> othersTables;
    private final List<List<String>> leftOutBy;
    private final boolean leavesOutBilled;
    private final Night.Filters filters;
    private final SortedMap<String, List<String>> numberedColumns;

    Billing(PipelineRequest request, Planning planning) {
        this.request = request;
        BiPredicate<Integer, String> hasTable = (index, table) ->
                pathsOf(planning.pipeline().sources().get(index)).anyMatch(path -> path.matchesTable(table));
        LeavesOutBilled.Proof leaving = LeavesOutBilled.in(planning.pipeline(), hasTable);
        Pipeline telling = tellingItsDay(planning);
        Plans plans = Planner.plan(
                BilledAgain.tell(planning.pipeline(), telling, leaving, hasTable),
                planning.statistics(),
                planning.options(),
                Plans::new);
        planned = plans.planned();
        sources = new ArrayList<>(planned.plan().sources());
        variables = Wording.variablesRead(request.sql(), request.variables());
        numberedColumns = NumberedColumns.of(planning.pipeline());
        List<List<Integer>> proof = leaving.ways();
        leftOutBy = Lists.map(proof, way -> Planning.publishedPaths(Lists.map(way, sources::get)));
        leavesOutBilled = proof.stream().flatMap(List::stream).anyMatch(this::isOwnTable);
        List<Integer> scanned = scannedSources(planned.plan()).stream()
                .filter(index -> sources.get(index).rows() > 0 && !isOwnTable(index))
                .toList();
        othersTables = scanned.stream()
                .map(sources::get)
                .filter(source -> source.spec().published())
                .toList();
        billed = drawsNumbers() || leavesOutBilled
                ? new BilledSources(
                                planning,
                                sources,
                                request.timeZone(),
                                new Variables(request.sql(), variables)
                                        .values().values().stream().anyMatch(Night::isPeriod))
                        .among(scanned.stream()
                                .filter(index -> proof.stream().noneMatch(way -> way.contains(index)))
                                .toList())
                : List.of();
        FilterConstants constants = new FilterConstants(
                plans.rewritten(),
                (one, two) -> billed.stream()
                        .anyMatch(source ->
                                !source.isPublished() && source.merged().containsAll(List.of(one, two))));
        Conditions conditions = new Conditions(plans.rewritten(), constants::isSeen);
        filters = new Night.Filters(
                hashOf(constants.all()),
                hashOf(constants.unsampled()),
                new Night.Bounds(
                        hashOf(constants.lower()),
                        hashOf(constants.upper()),
                        hashOf(constants.rest()),
                        hashOf(constants.hidden().keySet()),
                        hashOf(constants.hidden())),
                constants.hidesBounds(),
                Lists.map(
                        billed,
                        source -> new Choice(
                                source.source(),
                                hashOf(constants.testing(source.merged())),
                                conditions.of(source.merged()))));
    }

    private static Pipeline tellingItsDay(Planning planning) {
        Pipeline pipeline = planning.pipeline();
        return IntStream.range(0, pipeline.sources().size())
                .boxed()
                .filter(index -> !pipeline.sources().get(index).spec().published())
                .max(Comparator.comparingLong(
                        index -> pipeline.sources().get(index).rows()))
                .map(largest -> PickedDay.tell(pipeline, largest, planning.statistics(), planning.options()))
                .orElse(pipeline);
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
        boolean rollsUp = !billed.isEmpty() && billed.getFirst().isPublished();
        return (rollsUp || leavesOutBilled) && othersFiles().stream().anyMatch(path -> path.startsWith(key + "/"));
    }

    /** @param distinguish makes the identity differ from those of runs whose files only look the same */
    Night night(Instant now, UnaryOperator<String> distinguish, String formerDigest) {
        List<Object> work = leavesOutBilled
                ? List.of(request.sql(), request.variables())
                : List.of(Wording.tokens(request.sql()), variables);
        Variables read = new Variables(request.sql(), variables);
        List<String> leavesOut =
                leftOutBy.stream().flatMap(List::stream).distinct().sorted().toList();
        return new Night(
                request.timeZone(),
                hashOf(List.of(request.sql(), request.variables(), describe(file -> ""))),
                drawsNumbers()
                        ? distinguish.apply(hashOf(List.of(work, describe(PinnedFile::fingerprint), othersFiles())))
                        : "",
                formerDigest,
                request.again(),
                leavesOut,
                leftOutBy,
                read.texts(),
                read.values(),
                hashOf(List.of(
                        Wording.tokens(drawsNumbers() ? request.sql() : withoutTableNames()),
                        read.texts(),
                        Wording.readsClock(request.sql())
                                ? LocalDate.ofInstant(
                                                now,
                                                Zones.find(request.timeZone()).orElse(ZoneOffset.UTC))
                                        + request.timeZone()
                                : "")),
                filters,
                "",
                billed,
                List.of(),
                null,
                List.of(),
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
        return Night.hashOf(value);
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

    /** Whether the source would show a later run one of this run's tables. */
    private boolean isOwnTable(int index) {
        return pathsOf(sources.get(index))
                .anyMatch(path -> Stream.of(request.key(), request.replaces())
                                .anyMatch(key -> key != null && path.matchesKey(key) && !path.names(key))
                        && planned.plan().tables().stream().anyMatch(table -> path.matchesTable(table.name())));
    }

    private static Stream<PublishedPath> pathsOf(Source source) {
        return Planning.publishedPaths(List.of(source)).stream().map(PublishedPath::new);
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
