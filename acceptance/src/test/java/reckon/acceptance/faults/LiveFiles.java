package reckon.acceptance.faults;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Lists the folders of a running cluster. Unlike a walk, this does not mind files that vanish meanwhile. */
public final class LiveFiles {
    private LiveFiles() {}

    public static Stream<Path> under(Path path) {
        String[] names = path.toFile().list();
        return names == null
                ? Stream.of(path).filter(Files::isRegularFile)
                : Stream.of(names).map(path::resolve).flatMap(LiveFiles::under);
    }
}
