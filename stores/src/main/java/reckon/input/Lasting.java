package reckon.input;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Makes files outlast a loss of power. */
public final class Lasting {
    private Lasting() {}

    /** A file's contents, or a folder's names. */
    public static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    /** After a loss of power the target is as it was, or the whole draft, and once this returns it is the draft. */
    public static void putInPlace(Path draft, Path target) throws IOException {
        sync(draft);
        Files.move(draft, target, StandardCopyOption.ATOMIC_MOVE);
        syncUpwards(target);
    }

    /** With its name and those of the folders above it. Any that we could have made may be new, also from an attempt that was killed. */
    public static void syncUpwards(Path path) throws IOException {
        sync(path);
        for (Path next = path.toAbsolutePath().getParent();
                next != null && Files.isWritable(next) && Files.isReadable(next);
                next = next.getParent()) {
            sync(next);
        }
    }
}
