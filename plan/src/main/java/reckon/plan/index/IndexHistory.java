package reckon.plan.index;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;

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

    /** What a request's {@code --allow-duplicates} and {@code --again} let it do. */
    public record Waivers(boolean allowDuplicates, boolean again) {
        public static final Waivers NONE = new Waivers(false, false);
    }

    public static IndexHistory empty(String index) {
        return new IndexHistory(index, List.of(), List.of(), null, List.of());
    }

    /** Those that a run must be checked for. */
    public List<Violation> possibleViolations(Waivers waivers) {
        boolean releases = replaced != null && replaced.claims.count() > 0 && !waivers.again;
        return Lists.filter(List.of(Violation.values()), violation -> switch (violation) {
            case REPEATED -> true;
            case CLAIMED -> !standing.isEmpty() && !waivers.allowDuplicates;
            case UNRELATED -> releases;
            case DROPPED -> releases && !later.isEmpty();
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
            case CLAIMED -> claimedAmong(Lists.filter(own, key -> !former.contains(key)));
            case UNRELATED -> Collections.disjoint(own, former) ? Lists.map(former, IndexHistory::text) : List.of();
            case DROPPED -> Lists.map(Lists.filter(former, key -> !own.contains(key)), IndexHistory::text);
        };
    }

    private List<String> claimedAmong(List<List<String>> keys) {
        Map<List<String>, List<String>> runs = new HashMap<>();
        for (Held held : standing) {
            keysOf(held.claims)
                    .forEach(key ->
                            runs.computeIfAbsent(key, _ -> new ArrayList<>()).add(held.run));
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
