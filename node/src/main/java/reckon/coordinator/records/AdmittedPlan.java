package reckon.coordinator.records;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.api.PipelineRequest;
import reckon.input.pin.Pins;
import reckon.net.Release;
import reckon.plan.ReckonException;
import reckon.plan.SourceSpec;
import reckon.plan.StagePlan;
import reckon.plan.StoredFormat;
import reckon.plan.TaskReport;
import reckon.plan.index.Claims;
import reckon.planner.explain.Explanation;
import reckon.planner.revise.Revisable;
import reckon.schedule.direct.Inquest;
import tools.jackson.core.JacksonException;

/**
 * Every choice that admission makes. The ledger holds it while the run is undecided, for any later leader.
 *
 * @param covers the keys of the runs that a roll-up reads
 * @param formulas as in {@link reckon.plan.night.RunAccount}
 * @param inquest if the run has failed, and these stages only run its checks
 */
public record AdmittedPlan(
        PipelineRequest request,
        StagePlan stages,
        Explanation explanation,
        List<String> covers,
        SortedMap<String, SortedMap<String, String>> formulas,
        Revisable revisable,
        @Nullable Inquest inquest) {
    /** Raised whenever a plan's records change. */
    private static final StoredFormat FORMAT = new StoredFormat(10);

    /** Follows the packed record. Each release mends and refuses other things, so none may go on with another's plan. */
    private static final byte[] RELEASE = ("\nReckon " + Release.VERSION).getBytes(StandardCharsets.US_ASCII);

    private static final int FIRST_WITH_REQUEST = 2;

    private record Requested(PipelineRequest request) {}

    public AdmittedPlan revised(Revisable.Plan next, @Nullable Inquest nextInquest) {
        return new AdmittedPlan(
                request,
                next.planned().plan(),
                Explanation.of(next.planned()),
                covers,
                formulas,
                next.revisable(),
                nextInquest);
    }

    /** Of a night that reads its own tables, those whose files it has pinned. */
    List<String> runsRead() {
        return !covers.isEmpty()
                ? covers
                : stages.sources().stream()
                        .filter(source -> source.spec().published() && !(source.spec() instanceof SourceSpec.Claimed))
                        .flatMap(source ->
                                IntStream.range(0, source.files().size()).mapToObj(new Pins(source)::runOf))
                        .flatMap(Optional::stream)
                        .distinct()
                        .toList();
    }

    /** By the name of each table that these stages write, without those of claims. */
    SortedMap<String, Long> rowsOfTables(List<TaskReport> reports) {
        SortedMap<String, Long> rows = new TreeMap<>();
        stages.tables().stream()
                .filter(table -> !Claims.isTable(table.name()))
                .forEach(table -> rows.put(table.name(), 0L));
        reports.stream()
                .flatMap(report -> report.files().stream())
                .forEach(file -> rows.computeIfPresent(file.table(), (_, sum) -> sum + file.rows()));
        return rows;
    }

    public byte[] encode() {
        byte[] packed = FORMAT.pack(this);
        return ByteBuffer.allocate(packed.length + RELEASE.length)
                .put(packed)
                .put(RELEASE)
                .array();
    }

    public static boolean isOfThisRelease(byte[] bytes) {
        return bytes.length > RELEASE.length
                && bytes[0] == FORMAT.version()
                && Arrays.equals(bytes, bytes.length - RELEASE.length, bytes.length, RELEASE, 0, RELEASE.length);
    }

    public static AdmittedPlan decode(byte[] bytes) {
        if (!isOfThisRelease(bytes)) {
            throw new ReckonException(
                    ReckonException.Kind.DATA,
                    "the run's plan cannot be read by this release of Reckon; submit it again. Another release has made it");
        }
        return unpack(FORMAT, bytes, AdmittedPlan.class);
    }

    /** Also of the plans of earlier releases. */
    public static PipelineRequest requestOf(byte[] bytes) {
        return unpack(new StoredFormat(FORMAT.version(), FIRST_WITH_REQUEST), bytes, Requested.class)
                .request();
    }

    private static <T> T unpack(StoredFormat format, byte[] bytes, Class<T> type) {
        try {
            return format.unpack(bytes, type, "It");
        } catch (ReckonException | JacksonException e) {
            throw new ReckonException(
                    ReckonException.Kind.DATA,
                    "the run's plan cannot be read by this release of Reckon; submit it again. " + e.getMessage(),
                    e);
        }
    }
}
