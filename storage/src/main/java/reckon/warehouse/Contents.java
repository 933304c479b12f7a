package reckon.warehouse;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.published.Receipt;
import reckon.s3.S3Store;

/**
 * What the manifests of a warehouse say. One that cannot be read hides no other.
 *
 * @param receipts a run that is being deleted can have two
 */
public record Contents(List<Receipt> receipts, List<Damage> damaged) {
    /**
     * @param name the one that its run's key has in paths
     * @param isRefused whether the store only would not hand it out, which may last, as for an archived object
     */
    public record Damage(String name, String cause, boolean isRefused) {}

    /** @param reader fails with {@code DATA} for a manifest that cannot be read */
    static Contents read(List<String> names, Function<String, Optional<Manifest>> reader) {
        List<Receipt> receipts = new ArrayList<>();
        List<Damage> damaged = new ArrayList<>();
        for (Contents one : Requests.forEach(names, name -> read(name, reader))) {
            receipts.addAll(one.receipts);
            damaged.addAll(one.damaged);
        }
        return new Contents(receipts, damaged);
    }

    private static Contents read(String name, Function<String, Optional<Manifest>> reader) {
        try {
            return new Contents(
                    reader.apply(name).map(Manifest::receipt).stream().toList(), List.of());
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
        return new Contents(Lists.join(receipts, later.receipts), Lists.join(damaged, later.damaged));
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
