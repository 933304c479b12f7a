package reckon.coordinator;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.SortedMap;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import reckon.api.PipelineRequest;
import reckon.plan.Json;
import reckon.plan.ReckonException;
import reckon.plan.StagePlan;
import reckon.planner.Planned;
import reckon.planner.explain.Explanation;
import tools.jackson.core.JacksonException;

/** Every choice that admission makes. The ledger holds it while the run is undecided, for any later leader. */
record AdmittedPlan(
        String sql,
        SortedMap<String, String> variables,
        String input,
        String timeZone,
        StagePlan stages,
        Explanation explanation) {
    /** Raised whenever a plan's records or their meaning change, since only its own build can finish a run. */
    private static final int FORMAT = 1;

    static AdmittedPlan of(PipelineRequest request, Planned planned) {
        return new AdmittedPlan(
                request.sql(),
                request.variables(),
                request.input(),
                request.timeZone(),
                planned.plan(),
                Explanation.of(planned));
    }

    byte[] encode() {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        bytes.write(FORMAT);
        try (Deflater deflater = new Deflater(Deflater.BEST_SPEED);
                DeflaterOutputStream packed = new DeflaterOutputStream(bytes, deflater)) {
            packed.write(Json.BINARY.writeValueAsBytes(this));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    static AdmittedPlan decode(byte[] bytes) {
        ByteArrayInputStream stream = new ByteArrayInputStream(bytes);
        if (stream.read() != FORMAT) {
            throw new ReckonException(
                    ReckonException.Kind.DATA, "the run was admitted by another release of Reckon; submit it again");
        }
        try {
            return Json.BINARY.readValue(new InflaterInputStream(stream), AdmittedPlan.class);
        } catch (JacksonException e) {
            throw new ReckonException(ReckonException.Kind.DATA, "the run's plan cannot be read; submit it again", e);
        }
    }
}
