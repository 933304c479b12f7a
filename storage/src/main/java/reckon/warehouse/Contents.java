package reckon.warehouse;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.published.Receipt;
import reckon.s3.S3Store;

/**
 * What the manifests of a warehouse say. One that cannot be read hides no other.
 *
 * @param receipts {@link Abridged}; a run that is being deleted can have two
 * @param series the last number that any of them knew of each series
 */
public record Contents(List<Receipt> receipts, List<Damage> damaged, SortedMap<String, Long> series) {
    public Contents(List<Receipt> receipts, List<Damage> damaged) {
        this(
                receipts,
                damaged,
                receipts.stream().map(Receipt::seriesEnds).reduce(Collections.emptySortedMap(), Logbook::merged));
    }

    /**
     * @param name the one that its run's key has in paths
     * @param isRefused whether the store only would not hand it out, which may last, as for an archived object
     */
    public record Damage(String name, String cause, boolean isRefused) {}

    /** @param reader fails with {@code DATA} for a manifest that cannot be read */
    static Contents read(List<String> names, Function<String, Optional<Manifest>> reader) {
        List<Receipt> receipts = new ArrayList<>();
        List<Damage> damaged = new ArrayList<>();
        SortedMap<String, Long> series = new TreeMap<>();
        Requests.inOrder(names, name -> read(name, reader)).forEachOrdered(one -> {
            receipts.addAll(one.receipts);
            damaged.addAll(one.damaged);
            one.series.forEach((name, end) -> series.merge(name, end, Math::max));
        });
        return new Contents(receipts, damaged, series);
    }

    private static Contents read(String name, Function<String, Optional<Manifest>> reader) {
        try {
            return reader.apply(name)
                    .map(Manifest::receipt)
                    .map(found -> new Contents(List.of(Abridged.of(found)), List.of(), found.seriesEnds()))
                    .orElseGet(() -> new Contents(List.of(), List.of()));
        } catch (ReckonException e) {
            if (e.kind() != ReckonException.Kind.DATA) {
                throw e;
            }
            return new Contents(List.of(), List.of(new Damage(name, e.getMessage(), S3Store.isForbidden(e))));
        }
    }

    static Set<String> namesOf(Collection<String> keys) {
        return keys.stream().map(Names::encode).collect(Collectors.toSet());
    }

    public Contents plus(Contents later) {
        return new Contents(
                Lists.join(receipts, later.receipts),
                Lists.join(damaged, later.damaged),
                Logbook.merged(series, later.series));
    }

    public boolean isDamaged(String key) {
        return damaged.stream().anyMatch(damage -> damage.name().equals(Names.encode(key)));
    }

    public boolean isRefused(String key) {
        return damaged.stream()
                .anyMatch(damage -> damage.isRefused() && damage.name().equals(Names.encode(key)));
    }

    /** What is wrong with a manifest of some other key. Its run may have drawn numbers that nobody else knows. */
    public Optional<String> damageBeyond(Collection<String> keys) {
        Set<String> known = damaged.isEmpty() ? Set.of() : namesOf(keys);
        return damaged.stream()
                .filter(damage -> !known.contains(damage.name()))
                .map(Damage::cause)
                .findFirst();
    }
}
