package reckon.example;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A night of Harrowgate's input. Every row is a function of the seed and its position.
 *
 * @param risingIds whether it continues the day before's night of the same size and seed, with higher ids of shipments
 *     and some of that night's events
 * @param uploads how many files each depot sends, or 0 for files of two million events. The rows do not depend on it.
 */
public record Night(long events, long seed, LocalDate day, boolean risingIds, int uploads) {
    public static final String USUAL_DAY = "2027-01-04";

    private static final int DEPOTS = 900;
    private static final int CARRIERS = 2000;
    private static final int EVENTS_PER_SHIPMENT = 24;
    private static final int EVENTS_PER_CUSTOMER = 5000;
    private static final int ROWS_PER_FILE = 2_000_000;

    /** @param name the path without its extension */
    public record File(String name, String template, Map<String, Object> values) {
        public String query() {
            return fill(template, values);
        }

        public boolean holdsEvents() {
            return name.startsWith("events/");
        }
    }

    public Night(long events, long seed, LocalDate day) {
        this(events, seed, day, false, 0);
    }

    public Night withRisingIds(boolean rising) {
        return new Night(events, seed, day, rising, uploads);
    }

    public Night withUploads(int filesOfEachDepot) {
        return new Night(events, seed, day, risingIds, filesOfEachDepot);
    }

    /** The same files with other rows. */
    Night mistaken() {
        return new Night(events, seed + 1, day, risingIds, uploads);
    }

    public List<File> files() throws IOException {
        List<File> files = new ArrayList<>();
        String template = template("events");
        double[] weights = IntStream.rangeClosed(1, DEPOTS)
                .mapToDouble(depot -> 1 / Math.sqrt(depot))
                .toArray();
        long first = 0;
        for (int depot = 1; depot <= DEPOTS; depot++) {
            long end = (long) Math.rint(events * (sum(weights, depot) / sum(weights, DEPOTS)));
            String code = String.format(Locale.ROOT, "%03d", depot);
            long rows = uploads == 0 ? ROWS_PER_FILE : Math.ceilDiv(end - first, uploads);
            for (long start = first; start < end; start += rows) {
                String name = String.format(Locale.ROOT, "events/depot-%s-%03d", code, (start - first) / rows);
                Map<String, Object> upload =
                        Map.of("depot", depot, "depot_code", code, "first", start, "end", Math.min(end, start + rows));
                files.add(new File(name, template, upload));
            }
            first = end;
        }
        files.add(new File("customers/customers", template("customers"), Map.of()));
        files.add(new File("rates/rates", template("rates"), Map.of()));
        return files;
    }

    private String template(String table) throws IOException {
        Map<String, Object> values = new LinkedHashMap<>();
        values.put("total", events);
        values.put("originals", events * 95 / 100);
        values.put("stride", stride());
        values.put("slots", EVENTS_PER_SHIPMENT);
        values.put("salt", (Math.floorMod(seed, 10007) + 1) * 68_719_476_767L);
        values.put("day", day);
        values.put("rising", risingIds);
        values.put("customers", Math.max(1000, events / EVENTS_PER_CUSTOMER));
        values.put("carriers", CARRIERS);
        Path file = Settlement.folder().resolve("night").resolve(table + ".sql");
        return fill(Files.readString(file), values);
    }

    /** A step that visits every event once, scatters a shipment over depots and fits 63 bits. */
    private long stride() {
        long step = (long) (Math.min((double) events, 9e18 / events) * 0.6180339887);
        while (!BigInteger.valueOf(step).gcd(BigInteger.valueOf(events)).equals(BigInteger.ONE)) {
            step++;
        }
        return step;
    }

    private static double sum(double[] weights, int count) {
        return IntStream.range(0, count).mapToDouble(i -> weights[i]).sum();
    }

    private static String fill(String template, Map<String, Object> values) {
        String filled = template;
        for (Map.Entry<String, Object> value : values.entrySet()) {
            filled = filled.replace("{" + value.getKey() + "}", value.getValue().toString());
        }
        return filled;
    }
}
