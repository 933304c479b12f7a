package reckon.input.site;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reckon.input.Parallel;
import reckon.input.Scratch;
import reckon.input.store.Store;
import reckon.plan.Lists;
import reckon.plan.Mounts;
import reckon.plan.ReckonException;
import reckon.s3.CredentialFiles;
import reckon.s3.S3Address;
import reckon.warehouse.Warehouse;

/**
 * Where one node lets runs read input. Links are resolved at every check, since they can change. The folders of other
 * nodes on the same disk are known by what they hold.
 *
 * @param roots absolute folders and {@code s3://} prefixes; a bare {@code s3://} is every bucket
 * @param closed folders and prefixes that no run reads, even under a root
 */
public record InputRoots(List<String> roots, List<String> closed) {
    public static final List<String> ALL = List.of("/", "s3://");

    private static final int THREADS = 8;
    private static final int PATHS_A_THREAD = 256;
    private static final List<String> MARKS_OF_STATE = List.of("worker.lock", "ledger/member.json");
    private static final Pattern SECRET = Pattern.compile("token|(ca|coordinator|worker|node)\\.(key|pem)");

    /** @param own the node's folders of state and of credentials */
    public static InputRoots of(List<String> roots, Path... own) {
        List<Path> ofTheProcess = Lists.join(List.of(Path.of("/proc"), Scratch.FOLDER), CredentialFiles.all());
        return new InputRoots(
                List.copyOf(roots),
                Stream.concat(Stream.of(own), ofTheProcess.stream())
                        .map(folder -> folder.toAbsolutePath().toString())
                        .toList());
    }

    /** For a process that reads on behalf of its own user alone. */
    public static InputRoots anywhere() {
        return of(ALL);
    }

    public InputRoots withoutStagingOf(String warehouse) {
        List<String> more = new ArrayList<>(closed);
        more.addAll(Warehouse.privatePlacesOf(warehouse));
        return new InputRoots(roots, more);
    }

    /** Refuses an input or a mount that is under no root, and any of its files, given relative to it, that is closed. */
    public void check(String root, List<String> paths) {
        Mounts mounts = Mounts.of(root);
        for (String name : mounts.names()) {
            checkPlace(
                    mounts.placeOf(name),
                    Lists.map(Lists.filter(paths, path -> mounts.nameOf(path).equals(name)), mounts::within));
        }
    }

    /** Whether a folder or a prefix is one of the roots, or within one, once links are followed. */
    public static boolean isUnder(String place, List<String> roots) {
        boolean onS3 = S3Address.matches(place);
        // S3 itself takes a key literally, so the place must be under one root by both readings.
        List<String> literal =
                Lists.filter(roots, root -> !onS3 || (place + "/").startsWith(root.replaceFirst("/*\\z", "/")));
        return !(onS3 && place.contains("/../"))
                && placesOf(literal, onS3).stream().anyMatch(placeOf(place)::startsWith);
    }

    private void checkPlace(String input, List<String> paths) {
        if (!isUnder(input, roots)) {
            throw outside(input);
        }
        List<Path> closedPlaces = placesOf(closed, S3Address.matches(input));
        // A bucket has no links, so only a way up can leave the input.
        boolean holdsNone =
                S3Address.matches(input) && closedPlaces.stream().noneMatch(place -> place.startsWith(placeOf(input)));
        Parallel.inSlices(
                Lists.join(List.of(""), holdsNone ? Lists.filter(paths, path -> path.contains("..")) : paths),
                THREADS,
                PATHS_A_THREAD,
                slice -> checkOpen(input, slice, closedPlaces));
    }

    private static void checkOpen(String input, List<String> paths, List<Path> closedPlaces) {
        boolean onS3 = S3Address.matches(input);
        Set<Path> open = new HashSet<>();
        for (String path : paths) {
            String address = path.isEmpty() ? input : input + "/" + path;
            Path place = placeOf(address);
            if (closedPlaces.stream().anyMatch(place::startsWith) || (!onS3 && belongsToANode(place, open))) {
                throw new ReckonException(
                        USAGE,
                        address + " belongs to a node's credentials or state, or to the warehouse's staging, which no"
                                + " run may read. Give an input and paths that leave it out.");
            }
        }
    }

    /** Where a listing has found a file counts too, since a link may lead elsewhere by now. */
    public void checkEntries(String root, List<Store.Entry> entries) {
        check(root, entries.stream().map(Store.Entry::path).toList());
        Mounts mounts = Mounts.of(root);
        for (List<Store.Entry> own : Lists.grouped(
                Lists.filter(entries, entry -> entry.place() != null), entry -> mounts.nameOf(entry.path()))) {
            String input = mounts.placeOf(own.getFirst().path());
            Path base = placeOf(input);
            for (Store.Entry entry : own) {
                if (entry.place() != null && !entry.place().equals(base.resolve(mounts.within(entry.path())))) {
                    if (!entry.place().startsWith(base)) {
                        throw outside(entry.place().toString());
                    }
                    checkPlace(input, List.of(base.relativize(entry.place()).toString()));
                }
            }
        }
    }

    private ReckonException outside(String input) {
        String present = roots.isEmpty() ? "this node has none" : "this node has " + String.join(", ", roots);
        return new ReckonException(
                USAGE,
                "The input " + input + " is under no --input-root, once links are followed: " + present
                        + ". Move the input, or restart the nodes that read it with an --input-root that holds it.");
    }

    /** @param open the folders that were found to be no node's, so that each is looked at once */
    private static boolean belongsToANode(Path place, Set<Path> open) {
        if (SECRET.matcher(String.valueOf(place.getFileName())).matches()
                && Files.exists(place.resolveSibling("ca.pem"))) {
            return true;
        }
        for (Path folder = place.getParent(); folder != null && open.add(folder); folder = folder.getParent()) {
            if (MARKS_OF_STATE.stream().map(folder::resolve).anyMatch(Files::exists)) {
                return true;
            }
        }
        return false;
    }

    private static List<Path> placesOf(List<String> addresses, boolean onS3) {
        return addresses.stream()
                .filter(address -> S3Address.matches(address) == onS3)
                .map(InputRoots::placeOf)
                .toList();
    }

    /** A store or a proxy in front of it may take {@code //} and {@code ..} in a key as a file system would. */
    private static Path placeOf(String address) {
        Path path = Path.of(S3Address.matches(address) ? address.substring("s3:/".length()) : address)
                .toAbsolutePath()
                .normalize();
        return S3Address.matches(address) ? path : resolved(path);
    }

    /** As far as it exists. */
    private static Path resolved(Path path) {
        try {
            return path.toRealPath();
        } catch (IOException missing) {
            Path parent = path.getParent();
            return parent == null ? path : resolved(parent).resolve(path.getFileName());
        }
    }
}
