package reckon.coordinator.running;

import java.io.InputStream;
import java.util.Optional;
import reckon.api.ApiJson;
import reckon.api.RunDetail;
import reckon.ledger.Run;
import reckon.plan.StoredFormat;
import reckon.warehouse.Records;
import tools.jackson.databind.node.ObjectNode;

/**
 * What became of each task of a run that has ended, as the warehouse keeps it. It holds the API's JSON, which a later release
 * passes on without knowing the records that made it. It is a stored format.
 *
 * @param analysis empty if the run never had workers
 */
public record Timeline(byte[] detail, byte[] analysis) {
    private static final StoredFormat FORMAT = new StoredFormat(1);

    public static byte[] detailOf(RunDetail run) {
        return ApiJson.MAPPER.writeValueAsBytes(run);
    }

    public static byte[] analysisOf(RunDetail run) {
        return Optional.ofNullable(run.analysis())
                .map(analysis ->
                        ApiJson.MAPPER.<ObjectNode>valueToTree(analysis).put("text", analysis.text()))
                .map(ApiJson.MAPPER::writeValueAsBytes)
                .orElse(new byte[0]);
    }

    /** A trial leaves nothing in the warehouse, and a run that waits for its turn again has not ended. */
    static boolean isKeptOf(Run run) {
        return !run.isTrial() && !run.state().isUndecided();
    }

    /** A run that is made again keeps its first. Blocks. */
    static void keep(Records records, String runId, RunDetail run) {
        records.add(nameOf(runId), FORMAT.pack(new Timeline(detailOf(run), analysisOf(run))));
    }

    /** Blocks. */
    public static Optional<Timeline> find(Records records, Run run) {
        String name = nameOf(run.id());
        return isKeptOf(run)
                ? records.parse(name, InputStream::readAllBytes)
                        .map(bytes -> FORMAT.unpack(bytes, Timeline.class, records.locationOf(name)))
                : Optional.empty();
    }

    private static String nameOf(String runId) {
        return "timeline-" + runId + ".bin";
    }
}
