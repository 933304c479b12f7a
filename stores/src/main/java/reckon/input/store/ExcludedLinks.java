package reckon.input.store;

import static reckon.plan.ReckonException.Kind.DATA;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reckon.plan.Wildcards;

/**
 * Where the excluded names of a folder lead. Whoever excludes a link may mean its rows, or only their second name, so a run
 * that would still read them is refused. So is one that would lose a link's rows with a folder of versions into which it leads.
 * Any thread may call it.
 */
final class ExcludedLinks {
    private final Path root;

    /** By the path under the root to which it leads, an excluded name. */
    private final Map<String, String> names = new ConcurrentHashMap<>();

    /** By a link that the search would read, the excluded path to which it leads. */
    private final SortedMap<String, String> cutOff = new ConcurrentSkipListMap<>();

    /** @param root without links */
    ExcludedLinks(Path root) {
        this.root = root;
    }

    /** Follows what these exclusions name, also where no search comes. Below {@code **}, only a link above it is seen. */
    void followAll(List<String> exclusions, Predicate<String> isExcluded) {
        for (String exclusion : exclusions) {
            // Brackets may be part of a name.
            follow(exclusion);
            if (Wildcards.in(exclusion)) {
                expand("", List.of(exclusion.split("/")), isExcluded);
            }
        }
    }

    /** @param folder with its slash, or empty for the root */
    private void expand(String folder, List<String> names, Predicate<String> isExcluded) {
        String name = names.getFirst();
        try {
            Path real = root.resolve(folder).toRealPath();
            boolean isLinked = !real.equals(root.resolve(folder));
            if (!real.startsWith(root) || (name.equals("**") && !isLinked)) {
                return;
            }
            Predicate<String> fits = Pattern.compile(
                            name.equals("**") ? ".+" : Wildcards.regexOf(name, "[^/]"), Pattern.DOTALL)
                    .asMatchPredicate();
            try (Stream<Path> found = name.equals("**")
                    ? Files.walk(real)
                    : Wildcards.in(name) ? Files.list(real) : Stream.of(real.resolve(name))) {
                found.map(path -> real.relativize(path).toString()).filter(fits).forEach(child -> {
                    if (names.size() > 1 && !name.equals("**")) {
                        expand(folder + child + "/", names.subList(1, names.size()), isExcluded);
                    } else if (isExcluded.test(folder + child)) {
                        follow(folder + child);
                    }
                });
            }
        } catch (IOException | UncheckedIOException leadsNowhere) {
            // See below.
        }
    }

    /** A name that cannot be followed leads to nothing that the run could read, and excluding it is the way past it. */
    private void follow(String excluded) {
        try {
            Path named = root.resolve(excluded);
            Path real = named.toRealPath();
            if (real.startsWith(root) && !named.startsWith(real)) {
                names.merge(
                        root.relativize(real).toString(),
                        excluded,
                        (one, other) -> one.compareTo(other) < 0 ? one : other);
            }
        } catch (IOException leadsNowhere) {
            // See above.
        }
    }

    /** The same, and for all links in a folder of that name. */
    void followAllIn(String excluded) throws IOException {
        follow(excluded);
        Files.walkFileTree(root.resolve(excluded), new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                if (attributes.isSymbolicLink()) {
                    follow(root.relativize(file).toString());
                }
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException failure) {
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult postVisitDirectory(Path folder, IOException failure) {
                return FileVisitResult.CONTINUE;
            }
        });
    }

    /** Is told of each link that a search follows. Only an exclusion that spells out its target surely means the link too. */
    void pass(String link, String target, Glob glob) {
        if (glob.excludes(target)
                && !glob.excludes(link)
                && !glob.plainExclusionsOf(target).contains(target)) {
            cutOff.put(link, target);
        }
    }

    /** The report has a path that no glob matches, as those of {@link Leftovers} have. */
    void reportAmong(Collection<Store.Entry> read, Consumer<Unreadable> onRead) {
        Optional.ofNullable(cutOff.firstEntry()).ifPresent(link -> {
            String refusal =
                    ("%s is a link to %s, which --exclude leaves out. To leave its rows out, exclude the link too."
                                    + " To read them, drop that exclusion, and choose the files with a glob.")
                            .formatted(link.getKey(), link.getValue());
            onRead.accept(new Unreadable(link.getKey() + "/", DATA, refusal, true, false));
        });
        if (names.isEmpty()) {
            return;
        }
        for (Store.Entry file : read) {
            String real = realPathOf(file);
            Optional<String> target = targetAbove(real);
            if (target.isPresent()) {
                onRead.accept(refusal(nameOf(real).orElseThrow(), file.path(), target.get()));
                return;
            }
        }
    }

    static String realPathOf(Store.Entry file) {
        return file.origin().target().isEmpty() ? file.path() : file.origin().target();
    }

    /** An excluded name of the file that has this path without links. */
    Optional<String> nameOf(String real) {
        return targetAbove(real).map(target -> names.get(target) + real.substring(target.length()));
    }

    private Optional<String> targetAbove(String real) {
        for (int end = real.length(); end > 0; end = real.lastIndexOf('/', end - 1)) {
            if (names.containsKey(real.substring(0, end))) {
                return Optional.of(real.substring(0, end));
            }
        }
        return Optional.empty();
    }

    /** @param toExclude what else must be excluded, so that the file is not read */
    static Unreadable refusal(String excluded, String read, String toExclude) {
        String refusal = ("--exclude leaves out %s, but %s is the same file, and would be read. To leave its rows out,"
                        + " exclude %s too. To read them once, drop the exclusion, and remove the link or choose the files with a glob.")
                .formatted(excluded, read, toExclude);
        return new Unreadable(excluded + "/", DATA, refusal, true, false);
    }
}
