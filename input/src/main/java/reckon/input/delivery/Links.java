package reckon.input.delivery;

import static reckon.plan.ReckonException.Kind.DATA;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import reckon.input.folders.HivePartitions;
import reckon.input.format.AgreedFile;
import reckon.input.format.FolderKeys;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Source;

/** Sees to it that one source reads a file once, however many symbolic links lead to it. */
public final class Links {
    private static final Comparator<AgreedFile> OWN_PATH_FIRST = Comparator.<AgreedFile, Boolean>comparing(
                    file -> !file.origin().target().isEmpty())
            .thenComparingInt(file -> -FolderKeys.keysOf(file.file().path()).size())
            .thenComparing(file -> !file.origin().link().isEmpty());

    private record Alias(String path, String kept) {}

    private final List<AgreedFile> all;
    private final List<Alias> aliases = new ArrayList<>();

    /** Links that may each stand for a delivery are refused. */
    public Links(List<AgreedFile> all) {
        this.all = all;
        if (all.stream().allMatch(file -> file.origin().target().isEmpty())) {
            return;
        }
        Map<String, AgreedFile> byTarget = new HashMap<>();
        for (AgreedFile file : all.stream().sorted(OWN_PATH_FIRST).toList()) {
            String path = file.file().path();
            AgreedFile kept = byTarget.putIfAbsent(
                    file.origin().target().isEmpty() ? path : file.origin().target(), file);
            if (kept != null) {
                requireAlias(file, kept);
                aliases.add(new Alias(path, kept.file().path()));
            }
        }
    }

    /** Each under one of its paths. */
    public List<AgreedFile> files() {
        Set<String> dropped = Set.copyOf(Lists.map(aliases, Alias::path));
        return dropped.isEmpty()
                ? all
                : Lists.filter(all, file -> !dropped.contains(file.file().path()));
    }

    /** Refuses a file whose paths give one of the source's keys two values. */
    public void requireOneValue(HivePartitions.Keys keys) {
        for (Alias alias : aliases) {
            Map<String, String> own = FolderKeys.keysOf(HivePartitions.respelt(alias.path(), keys));
            Map<String, String> kept = FolderKeys.keysOf(HivePartitions.respelt(alias.kept(), keys));
            for (Source.Field key : keys.fields()) {
                String value = own.get(key.name());
                if (value != null && !value.equals(kept.get(key.name()))) {
                    throw new ReckonException(
                            DATA,
                            alias.path() + " leads to the same file as " + alias.kept() + " but gives " + key.name()
                                    + " another value, so its rows can count once or twice. Remove the link, or choose the folders with a glob."
                                    + " If they should count twice, put a copy in its place.");
                }
            }
        }
    }

    /** As {@code latest.csv} is of the file beside it, and {@code depot8.csv} is not of {@code depot7.csv}. */
    private static void requireAlias(AgreedFile file, AgreedFile kept) {
        String link = file.origin().link();
        String path = file.file().path();
        String other = kept.file().path();
        boolean peers =
                !kept.origin().link().isEmpty() || path.replaceAll("\\d+", "0").equals(other.replaceAll("\\d+", "0"));
        if (file.hasRows() && !link.isEmpty() && !link.equals(kept.origin().link()) && peers) {
            throw new ReckonException(
                    DATA,
                    path + " is a link to the same file as " + other
                            + ", so its rows can count once or twice. Remove one. If they should count twice, make each a file of its own, and "
                            + Copies.IF_BOTH_COUNT + ".");
        }
    }
}
