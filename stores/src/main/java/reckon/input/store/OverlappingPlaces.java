package reckon.input.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import reckon.plan.Mounts;
import reckon.s3.S3Address;

/** A mount may lie within the input or another mount, or around it. A file then has two names, of which a run may exclude one. */
record OverlappingPlaces(Mounts mounts) {
    /** @param read the files that are listed in the place of this name, by their paths within it */
    Optional<Unreadable> excludedElsewhere(String name, List<Store.Entry> read) {
        if (mounts.excluded().isEmpty() || mounts.places().isEmpty() || read.isEmpty()) {
            return Optional.empty();
        }
        return mounts.names().stream()
                .filter(other -> !other.equals(name))
                .flatMap(other -> excludedIn(other, name, read).stream())
                .findFirst();
    }

    private Optional<Unreadable> excludedIn(String other, String name, List<Store.Entry> read) {
        String own = startOf(name);
        String start = startOf(other);
        if (!own.startsWith(start) && !start.startsWith(own)) {
            return Optional.empty();
        }
        UnaryOperator<String> named = path -> Mounts.pathOf(other, path);
        Predicate<String> left = Glob.excludedBy(mounts);
        // A mount hides the input's folder of its name, so a path there means the mount.
        Predicate<String> isExcluded =
                path -> mounts.nameOf(named.apply(path)).equals(other) && left.test(named.apply(path));
        ExcludedLinks links = new ExcludedLinks(Path.of(start));
        if (!S3Address.matches(start)) {
            links.followAll(Glob.exclusionsIn(mounts, other), isExcluded);
        }
        for (Store.Entry file : read) {
            String place = own + ExcludedLinks.realPathOf(file);
            Optional<String> excluded = Optional.of(place)
                    .filter(address -> address.startsWith(start))
                    .map(address -> address.substring(start.length()))
                    .flatMap(path -> isExcluded.test(path) ? Optional.of(path) : links.nameOf(path));
            if (excluded.isPresent()) {
                String path = Mounts.pathOf(name, file.path());
                return Optional.of(ExcludedLinks.refusal(named.apply(excluded.get()), path, path));
            }
        }
        return Optional.empty();
    }

    /** What the addresses of its files start with, once links are followed. */
    private String startOf(String name) {
        String place = mounts.placeOf(name);
        if (S3Address.matches(place)) {
            S3Address address = S3Address.parse(place);
            return "s3://" + address.bucket() + "/" + address.folderPrefix();
        }
        try {
            Path folder = Path.of(place);
            return (Files.exists(folder) ? folder.toRealPath() : folder)
                    .toString()
                    .replaceFirst("/*\\z", "/");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
