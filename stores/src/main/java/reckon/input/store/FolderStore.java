package reckon.input.store;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reckon.input.Failures;
import reckon.input.Parallel;
import reckon.input.Scratch;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Source.PinnedFile;
import reckon.plan.TaskReport.OutputFile;

/** A local or mounted folder. Links are followed as long as they stay inside it. */
public final class FolderStore implements Store {
    /** As many as Linux follows. */
    private static final int MOST_LINKS = 40;

    private record Search(Glob glob, Listing found, ExcludedLinks links) {}

    private final Path root;

    public FolderStore(Path root) {
        this.root = root.toAbsolutePath().normalize();
    }

    @Override
    public List<Entry> list(List<Glob> globs, Consumer<Unreadable> onForeign, FoundFiles count) {
        SortedMap<String, Entry> found = new TreeMap<>();
        try {
            // A folder that cannot be examined must not pass for an empty one.
            List<Glob> begun = Lists.filter(globs, glob -> !Files.notExists(root.resolve(glob.start())));
            if (begun.isEmpty()) {
                return List.of();
            }
            ExcludedLinks links = new ExcludedLinks(root.toRealPath());
            links.followAll(begun.getFirst().exclusions(), begun.getFirst()::excludes);
            Map<String, FolderAbove> above = new HashMap<>();
            for (Glob glob : begun) {
                String start = glob.start().replaceFirst("/\\z", "");
                Listing listing = new Listing(this, glob, root.toRealPath().toString(), count);
                visit(
                        glob.excludes(start) ? root.resolve(start) : confined(start),
                        start,
                        new Search(glob, listing, links),
                        parallelism());
                found.putAll(listing.checked(
                        log -> explore(log, listing),
                        folder -> above.computeIfAbsent(folder, this::folderAbove),
                        1,
                        onForeign));
            }
            links.reportAmong(found.values(), onForeign);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return List.copyOf(found.values());
    }

    @Override
    public Level levelOf(String folder, Glob glob) {
        try (Stream<Path> stream = Files.list(confined(folder))) {
            String above = folder.isEmpty() ? "" : folder + "/";
            AtomicBoolean hasLink = new AtomicBoolean();
            Level level = Level.of(
                    glob,
                    stream.map(child -> {
                                String path = above + child.getFileName();
                                boolean matters = glob.mayMatchIn(path) || glob.maySkipIn(path);
                                boolean isFolder = matters ? isFolder(child) : Files.isDirectory(child);
                                hasLink.compareAndSet(false, isFolder && Files.isSymbolicLink(child));
                                return path + (isFolder ? "/" : "");
                            })
                            .iterator());
            return new Level(level.inner(), level.file(), hasLink.get(), level.hidden(), level.signs(), null);
        } catch (NoSuchFileException | NotDirectoryException e) {
            return Level.EMPTY;
        } catch (IOException e) {
            return new Level(List.of(), null, false, List.of(), List.of(), new UncheckedIOException(e));
        } catch (UncheckedIOException e) {
            return new Level(List.of(), null, false, List.of(), List.of(), e);
        }
    }

    /** Unlike {@link Files#isDirectory}, it throws if it cannot tell. */
    private static boolean isFolder(Path path) {
        return attributesOf(path).filter(BasicFileAttributes::isDirectory).isPresent();
    }

    /** Empty if nothing is there, as behind a link that leads nowhere or in a circle. Any other error is thrown. */
    private static Optional<BasicFileAttributes> attributesOf(Path path, LinkOption... options) {
        try {
            return Optional.of(Files.readAttributes(path, BasicFileAttributes.class, options));
        } catch (IOException e) {
            if (e instanceof NoSuchFileException || leadsThroughAFileOrInACircle(path)) {
                return Optional.empty();
            }
            throw new UncheckedIOException(e);
        }
    }

    /** Java has no type for these two errors, and their texts depend on the language, so the path is followed by hand. */
    private static boolean leadsThroughAFileOrInACircle(Path path) {
        try {
            Path at = path;
            for (int links = 0; links <= MOST_LINKS; ) {
                if (Files.isSymbolicLink(at)) {
                    at = at.resolveSibling(Files.readSymbolicLink(at));
                    links++;
                } else if (at.getParent() == null || Files.isDirectory(at.getParent())) {
                    return false;
                } else if (Files.isRegularFile(at.getParent())) {
                    return true;
                } else {
                    at = at.getParent();
                }
            }
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private FolderAbove folderAbove(String folder) {
        try (Stream<Path> children = Files.list(root.resolve(folder))) {
            return new FolderAbove(
                    children.map(child -> folder + child.getFileName()).toList());
        } catch (NoSuchFileException removedSinceTheListing) {
            return new FolderAbove(List.of());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void explore(String log, Listing listing) {
        boolean isFolder = log.endsWith("/");
        boolean isAbove = log.startsWith(Listing.UP);
        try {
            if (attributesOf(root.resolve(log))
                    .filter(found -> !isFolder || found.isDirectory())
                    .isEmpty()) {
                return;
            }
        } catch (UncheckedIOException e) {
            // Permissions may reach no further than the input.
            if (isAbove && e.getCause() instanceof AccessDeniedException) {
                return;
            }
            throw e;
        }
        listing.notice(log);
        if (!isFolder || (isAbove && !Files.isReadable(root.resolve(log)))) {
            return;
        }
        try (Stream<Path> children = Files.list(root.resolve(log))) {
            children.forEach(child -> listing.notice(log + child.getFileName()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void visit(Path location, String path, Search search, int threads) throws IOException {
        Glob glob = search.glob();
        Listing found = search.found();
        found.pass(path);
        boolean matches = glob.matchesUnlessExcluded(path);
        boolean isHidden = glob.maySkipIn(path);
        boolean enters = path.isEmpty() || isHidden || glob.mayMatchIn(path);
        if (!matches && !enters) {
            return;
        }
        if (glob.excludes(path)) {
            search.links().followAllIn(path);
            return;
        }
        BasicFileAttributes attributes;
        try {
            attributes = Files.readAttributes(location, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
        } catch (NoSuchFileException removedSinceTheListing) {
            return;
        }
        if (attributes.isSymbolicLink()) {
            // A link to a folder above it would be followed for ever.
            if (matches || isFolder(location)) {
                Path target = confined(path);
                Path realRoot = Path.of(found.root());
                String real = realRoot.relativize(target).toString();
                boolean isSearchedAnyway = isHidden && glob.mayMatchIn(real);
                if (!isOnTheWay(target, path) && !isSearchedAnyway) {
                    if (!isHidden) {
                        search.links().pass(realRoot.relativize(location).toString(), real, glob);
                    }
                    visit(target, path, search, threads);
                }
            }
        } else if (attributes.isRegularFile() && matches) {
            listed(Path.of(found.root()), location, path, attributes).ifPresent(found::add);
        } else if (attributes.isDirectory() && enters) {
            try (Stream<Path> children = Files.list(location)) {
                visitAll(children.sorted().toList(), path.isEmpty() ? "" : path + "/", search, threads);
            }
        }
    }

    private void visitAll(List<Path> children, String folder, Search search, int threads) {
        Parallel.inSlices(children, threads, 1, slice -> {
            try {
                for (Path child : slice) {
                    visit(child, folder + child.getFileName(), search, Math.max(1, threads / children.size()));
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    /** @param real where it lies, once links are followed */
    private Optional<Entry> listed(Path realRoot, Path real, String path, BasicFileAttributes attributes)
            throws IOException {
        String target = realRoot.relativize(real).toString();
        try {
            long stamp = Origin.hashOf(stampOf(real));
            Origin origin =
                    target.equals(path) ? Origin.NONE.withStamp(stamp) : new Origin(stamp, target, linkAt(path), 0, "");
            return Optional.of(new Entry(
                    path, attributes.size(), attributes.lastModifiedTime().toMillis(), "", origin, real));
        } catch (NoSuchFileException removedSinceTheListing) {
            return Optional.empty();
        }
    }

    private String linkAt(String path) throws IOException {
        Path named = root.resolve(path);
        return Files.isSymbolicLink(named)
                ? named.resolveSibling(".")
                        .toRealPath()
                        .resolve(named.getFileName())
                        .toString()
                : "";
    }

    private boolean isOnTheWay(Path target, String path) throws IOException {
        for (Path above = root.resolve(path).getParent();
                above != null && above.startsWith(root);
                above = above.getParent()) {
            if (above.toRealPath().equals(target)) {
                return true;
            }
        }
        return false;
    }

    private Path confined(String path) throws IOException {
        Path real = root.resolve(path).toRealPath();
        if (!real.startsWith(root.toRealPath())) {
            throw new ReckonException(USAGE, path + " is a link to a place outside the run's input, " + root + ".");
        }
        return real;
    }

    @Override
    public Optional<Entry> find(String path) {
        try {
            return Optional.of(Files.readAttributes(confined(path), BasicFileAttributes.class))
                    .filter(BasicFileAttributes::isRegularFile)
                    .map(attributes -> entryOf(path, attributes));
        } catch (NoSuchFileException e) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public boolean has(String path) {
        try {
            return attributesOf(
                            confined(Leftovers.folderOf(path)).resolve(Leftovers.nameOf(path)),
                            LinkOption.NOFOLLOW_LINKS)
                    .isPresent();
        } catch (NoSuchFileException e) {
            return false;
        } catch (IOException | UncheckedIOException e) {
            return true;
        }
    }

    private static Entry entryOf(String path, BasicFileAttributes attributes) {
        return new Entry(path, attributes.size(), attributes.lastModifiedTime().toMillis(), "");
    }

    @Override
    public Entry locate(Entry listed) {
        try {
            Path place = confined(listed.path());
            if (Files.getLastModifiedTime(place).toMillis() != listed.modifiedMillis()) {
                throw new Failures.Changed(
                        "it is still being written, or the workers see another version than the leader");
            }
            return new Entry(listed.path(), listed.bytes(), listed.modifiedMillis(), "", listed.origin(), place);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public String stamp(Entry entry) {
        try {
            return stampOf(root.resolve(entry.path()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A tool can set the time of writing back, but not the time of the last change. */
    private static String stampOf(Path file) throws IOException {
        return new TreeMap<>(Files.readAttributes(file, "unix:ino,ctime,lastModifiedTime"))
                .values()
                .toString();
    }

    @Override
    public Optional<Entry> find(String path, OutputFile published) {
        try {
            return Optional.of(entryOf(path, Files.readAttributes(confined(path), BasicFileAttributes.class)));
        } catch (NoSuchFileException e) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public String locationOf(PinnedFile file) {
        return root.resolve(file.path()).toString();
    }

    @Override
    public OpenFile open(Entry entry) {
        try {
            return new FolderFile(entry.place() == null ? confined(entry.path()) : entry.place(), entry);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public Set<String> beingWritten(List<Entry> entries) {
        if (entries.isEmpty()) {
            return Set.of();
        }
        Writers writers = Writers.now();
        return entries.stream()
                .map(Entry::path)
                .filter(path -> {
                    try {
                        return writers.write(confined(path));
                    } catch (NoSuchFileException gone) {
                        return false;
                    } catch (IOException e) {
                        throw Failures.of(path, ReckonException.Kind.DATA, new UncheckedIOException(e));
                    }
                })
                .collect(Collectors.toSet());
    }

    @Override
    public List<Path> folders() {
        try {
            return List.of(Files.exists(root) ? root.toRealPath() : root, Scratch.FOLDER);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public int parallelism() {
        return 8;
    }
}
