package reckon.plan;

import java.time.ZoneId;
import java.util.Optional;
import java.util.TimeZone;
import java.util.stream.Stream;

/** The time zones that a run may name. */
public final class Zones {
    private Zones() {}

    /** In any case of letters, as DuckDB takes it. */
    public static Optional<ZoneId> find(String name) {
        return Stream.of(TimeZone.getAvailableIDs())
                .filter(name::equalsIgnoreCase)
                .findFirst()
                .map(id -> ZoneId.of(id, ZoneId.SHORT_IDS));
    }
}
