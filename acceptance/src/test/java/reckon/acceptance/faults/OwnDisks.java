package reckon.acceptance.faults;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.apache.commons.io.FileUtils;

/** Two copies of each input file on the workers' machines, where each machine finds its own under the input's path. */
public final class OwnDisks {
    private static final int COPIES = 2;

    private final Path folder;
    private final Path input;
    private final List<Integer> machines;

    public OwnDisks(Path folder, Path input, List<Integer> machines) throws IOException {
        this.folder = folder;
        this.input = input;
        this.machines = machines.stream().distinct().toList();
        List<Integer> holders = new ArrayList<>(this.machines);
        Random random = new Random(0);
        for (Path file : LiveFiles.under(input).sorted().toList()) {
            Collections.shuffle(holders, random);
            for (int machine : holders.subList(0, COPIES)) {
                FileUtils.copyFile(
                        file.toFile(),
                        diskOf(machine).resolve(input.relativize(file)).toFile());
            }
        }
    }

    /** The command that runs another one with the machine's disk. Its mount is private, and ends with it. */
    public List<String> enter(int machine) {
        String script = "mount --bind \"$0\" \"$1\"; shift; exec \"$@\"";
        return List.of(
                "unshare", "--mount", "sh", "-ec", script, diskOf(machine).toString(), input.toString());
    }

    /** Where each machine keeps a path under the input. */
    List<Path> everywhere(Path path) {
        return machines.stream()
                .map(machine -> diskOf(machine).resolve(input.relativize(path)))
                .toList();
    }

    /** Where the copies of a file that is added later belong. */
    List<Path> copiesOf(Path file) {
        List<Path> places = new ArrayList<>(everywhere(file));
        Collections.shuffle(places, new Random(input.relativize(file).toString().hashCode()));
        return places.subList(0, COPIES);
    }

    public Path diskOf(int machine) {
        return folder.resolve("disk" + machine);
    }
}
