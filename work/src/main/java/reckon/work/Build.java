package reckon.work;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;
import java.util.zip.ZipFile;
import org.apache.commons.codec.digest.DigestUtils;

/** Tells builds apart by their code, so that two machines agree on one that each has built for itself. */
final class Build {
    static final String ID = of(List.of(System.getProperty("java.class.path").split(File.pathSeparator, -1)));

    private Build() {}

    static String of(List<String> classPath) {
        SortedSet<String> parts = new TreeSet<>();
        try {
            for (String entry : classPath) {
                parts.add(describe(Path.of(entry)));
            }
        } catch (IOException e) {
            // A build that is not known shares nothing.
            parts.add(UUID.randomUUID().toString());
        }
        return DigestUtils.sha256Hex(Runtime.version().feature() + "\n" + String.join("\n", parts));
    }

    /** A library's name has its version. Our own jars change under one name, and list a checksum of each class. */
    private static String describe(Path entry) throws IOException {
        String name = String.valueOf(entry.getFileName());
        if (Files.isDirectory(entry)) {
            try (Stream<Path> files = Files.walk(entry)) {
                return hash(files.map(file -> file + " " + file.toFile().lastModified()));
            }
        }
        if (!name.startsWith("reckon-")) {
            return name;
        }
        try (ZipFile jar = new ZipFile(entry.toFile())) {
            return hash(jar.stream()
                    .filter(file -> !file.getName().startsWith("META-INF/maven/"))
                    .map(file -> file.getName() + " " + file.getCrc()));
        }
    }

    private static String hash(Stream<String> lines) {
        return DigestUtils.sha256Hex(String.join("\n", lines.sorted().toList()));
    }
}
