package reckon.example;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import reckon.plan.Installation;

/** The settlement pipeline and its variants. */
public final class Settlement {
    private Settlement() {}

    public static Path folder() {
        return Installation.home().resolve("examples/settlement");
    }

    /** @param hard whether the first dedup's key lacks event_type, so that the filter on it may not pass */
    public static String sql(boolean hard, NightWriter.Format format) throws IOException {
        String sql = Files.readString(folder().resolve("settlement.sql"));
        if (hard) {
            sql = sql.replace("PARTITION BY shipment_id, event_type, leg", "PARTITION BY shipment_id, leg");
        }
        return switch (format) {
            case PARQUET -> sql;
            case CSV ->
                sql.replace(
                        "read_parquet('events/*.parquet')",
                        "read_csv('events/*.csv', types = {event_id: 'VARCHAR', weight_kg: 'DECIMAL(9,3)', amount: 'DECIMAL(9,2)'})");
        };
    }
}
