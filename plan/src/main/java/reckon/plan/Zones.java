package reckon.plan;

import java.time.ZoneId;
import java.util.Optional;
import java.util.TimeZone;
import java.util.stream.Stream;

/** The time zones that a run may name. */
public final class Zones {
    private Zones() {}

    /** Whether a formula's value can depend on the run's zone. It does only through a value whose type has one. */
    public static boolean bearOn(Expr value) {
        return bearOn(value.type()) || value.operands().stream().anyMatch(Zones::bearOn);
    }

    public static boolean bearOn(Type type) {
        return type.kind() == Type.Kind.TIMESTAMPTZ
                || type.kind() == Type.Kind.TIMETZ
                || type.children().stream().anyMatch(Zones::bearOn);
    }

    /** In any case of letters, as DuckDB takes it. */
    public static Optional<ZoneId> find(String name) {
        return Stream.of(TimeZone.getAvailableIDs())
                .filter(name::equalsIgnoreCase)
                .findFirst()
                .map(id -> ZoneId.of(id, ZoneId.SHORT_IDS));
    }
}
