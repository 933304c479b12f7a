package reckon.acceptance.stored;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import reckon.s3.S3Address;
import reckon.s3.S3Store;

/** A story whose runs read a copy of the input in a bucket. It has a process of its own, since scans find their store by the environment. */
final class BucketStory {
    private final S3Address bucket;
    private Map<S3Address, byte[]> uploaded = Map.of();

    private BucketStory(S3Address bucket) {
        this.bucket = bucket;
    }

    /** @param arguments the seed, a folder and a bucket */
    public static void main(String[] arguments) throws IOException, SQLException {
        BucketStory copier = new BucketStory(S3Address.parse(arguments[2]));
        try (Story story = new Story(
                Long.parseLong(arguments[0]), Path.of(arguments[1]), root -> Uncheck.apply(copier::copyOf, root))) {
            assertThat(story.tell(List.of(Set.of()))).isEmpty();
            assertThat(story.early.fetching()).as("requests ahead of a slot").isPositive();
            assertThat(story.early.dropped()).as("attempts that never had one").isPositive();
        }
    }

    /** Sends what has changed, and returns the address of the copy. */
    private String copyOf(Path root) throws IOException {
        S3Address prefix = bucket.resolve(root.getFileName().toString());
        Map<S3Address, byte[]> wanted = new HashMap<>();
        try (Stream<Path> files = Files.walk(root)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                wanted.put(prefix.resolve(root.relativize(file).toString()), Files.readAllBytes(file));
            }
        }
        uploaded.keySet().stream().filter(object -> !wanted.containsKey(object)).forEach(S3Store.shared()::delete);
        wanted.forEach((object, bytes) -> {
            if (!Arrays.equals(bytes, uploaded.get(object))) {
                S3Store.shared().put(object, bytes);
            }
        });
        uploaded = wanted;
        return prefix.toString();
    }
}
