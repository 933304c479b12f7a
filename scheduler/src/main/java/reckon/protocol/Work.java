package reckon.protocol;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import reckon.plan.Json;
import reckon.plan.RunSettings;
import reckon.plan.StagePlan;

/** What tasks need of their run. The leader encodes it once, and only task threads decode it. */
public record Work(StagePlan plan, RunSettings settings) {
    public byte[] encode() {
        var bytes = new ByteArrayOutputStream();
        Json.BINARY.writeValue(new DeflaterOutputStream(bytes), this);
        return bytes.toByteArray();
    }

    public static Work decode(byte[] bytes) {
        return Json.BINARY.readValue(new InflaterInputStream(new ByteArrayInputStream(bytes)), Work.class);
    }
}
