package reckon.plan.index;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.plan.KeyColumn;
import reckon.plan.Lists;
import reckon.plan.Type;

/**
 * What one request finds in an index.
 *
 * @param columns as the index's first use fixed them; empty before that
 * @param standing the claims of the standing runs, oldest first, without the run that the request replaces
 * @param replaced that run's claims, if it has any
 * @param later the keys of the standing runs that have used the index since the replaced run claimed its keys
 */
public record IndexHistory(
        String index,
        List<KeyColumn> columns,
        List<Held> standing,
        @Nullable Held replaced,
        List<String> later) {

    /** @param run its key */
    public record Held(String run, Claims claims) {}

    /** What the options of a request that have these names let it do. */
    public record Waivers(
            boolean allowDuplicates,
            boolean again,
            Boolean dropKeys,
            Boolean allowStale,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) Boolean readReplaced) {
        public static final Waivers NONE = new Waivers(false, false);

        public Waivers {
            dropKeys = Objects.requireNonNullElse(dropKeys, false);
            allowStale = Objects.requireNonNullElse(allowStale, false);
            readReplaced = Objects.requireNonNullElse(readReplaced, false);
        }

        public Waivers(boolean allowDuplicates, boolean again, boolean dropKeys, boolean allowStale) {
            this(allowDuplicates, again, dropKeys, allowStale, false);
        }

        public Waivers(boolean allowDuplicates, boolean again) {
            this(allowDuplicates, again, false, false);
        }
    }

    public static IndexHistory empty(String index) {
        return new IndexHistory(index, List.of(), List.of(), null, List.of());
    }

    /** The path under {@code published/} by which a source reads the files of the standing claims. */
    public String standingPath() {
        return Claims.ROOT + index + "/standing";
    }

    public String replacedPath() {
        return Claims.ROOT + index + "/replaced";
    }

    /** The types that hold the values of these columns and of every run. Only integers and timestamps can differ. */
    public List<Type> widest(List<KeyColumn> own) {
        List<Type> types = new ArrayList<>(Lists.map(own, KeyColumn::type));
        for (Held held : replaced == null ? standing : Lists.join(standing, List.of(replaced))) {
            for (int i = 0; i < types.size(); i++) {
                types.set(i, wider(types.get(i), held.claims.columns().get(i).type()));
            }
        }
        return types;
    }

    /** As {@code claimed} shows them. */
    public List<KeyColumn> shownColumns() {
        List<Type> types = widest(columns);
        return IntStream.range(0, types.size())
                .mapToObj(i -> new KeyColumn(columns.get(i).name(), types.get(i)))
                .toList();
    }

    private static Type wider(Type one, Type other) {
        if (one.equals(other)) {
            return one;
        }
        if (List.of(one, other).contains(KeyColumn.UHUGEINT)) {
            return KeyColumn.PUBLISHED_HUGEINT;
        }
        Type widest = new KeyColumn("", one).widest().type();
        return !widest.equals(Type.HUGEINT) || isHuge(one) || isHuge(other) ? widest : Type.BIGINT;
    }

    private static boolean isHuge(Type type) {
        return switch (type.kind()) {
            case UBIGINT, HUGEINT, DECIMAL -> true;
            default -> false;
        };
    }

    /** Those that a run must be checked for. */
    public List<Violation> possibleViolations(Waivers waivers) {
        boolean releases = replaced != null && replaced.claims.count() > 0;
        return Lists.filter(List.of(Violation.values()), violation -> switch (violation) {
            case REPEATED -> true;
            case CLAIMED -> !standing.isEmpty() && !waivers.allowDuplicates;
            case UNRELATED -> releases && !waivers.again;
            case DROPPED -> releases && !later.isEmpty() && !waivers.dropKeys;
        });
    }

    /** Whether all keys on both sides are constant, so that {@link #violationBy} decides and no worker compares. */
    public boolean decides(Claims own) {
        return own.constantKeys() != null
                && Stream.concat(standing.stream(), Stream.ofNullable(replaced))
                        .allMatch(held -> held.claims.constantKeys() != null);
    }

    /** Why the claims are refused. Empty if they are sound, or if it is for the workers to tell. */
    public Optional<String> violationBy(Claims own, Waivers waivers) {
        for (Violation violation : decides(own) ? possibleViolations(waivers) : List.<Violation>of()) {
            List<String> keys = offending(violation, keysOf(own));
            if (!keys.isEmpty()) {
                List<String> shown = keys.subList(0, Math.min(keys.size(), Violation.SHOWN_KEYS));
                return Optional.of(violation.message(this, String.valueOf(keys.size()), String.join(", ", shown)));
            }
        }
        return Optional.empty();
    }

    private List<String> offending(Violation violation, List<List<String>> own) {
        List<List<String>> former = replaced == null ? List.of() : keysOf(replaced.claims);
        Set<List<String>> seen = new HashSet<>();
        return switch (violation) {
            case REPEATED ->
                own.stream()
                        .filter(key -> !seen.add(key))
                        .distinct()
                        .map(IndexHistory::text)
                        .toList();
            case CLAIMED -> claimedAmong(own);
            case UNRELATED -> Collections.disjoint(own, former) ? Lists.map(former, IndexHistory::text) : List.of();
            case DROPPED -> Lists.map(Lists.filter(former, key -> !own.contains(key)), IndexHistory::text);
        };
    }

    private List<String> claimedAmong(List<List<String>> keys) {
        Set<List<String>> wanted = new HashSet<>(keys);
        Map<List<String>, List<String>> runs = new HashMap<>();
        for (Held held : standing) {
            for (List<String> key : keysOf(held.claims)) {
                if (wanted.contains(key)) {
                    runs.computeIfAbsent(key, _ -> new ArrayList<>()).add(held.run);
                }
            }
        }
        return keys.stream()
                .filter(runs::containsKey)
                .map(key -> text(key) + " by '" + String.join("' and '", runs.get(key)) + "'")
                .toList();
    }

    private static List<List<String>> keysOf(Claims claims) {
        return Objects.requireNonNull(claims.constantKeys());
    }

    private static String text(List<String> key) {
        return "(" + String.join(", ", key) + ")";
    }
}
