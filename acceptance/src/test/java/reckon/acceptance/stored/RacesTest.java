package reckon.acceptance.stored;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file is replaced, cut, copied or withdrawn at each step of a night. It takes the seeds of {@link StoriesTest}. */
class RacesTest {
    @Test
    void aNightBillsOneStateOfItsFolderThatSatisfiesItsList(@TempDir Path folder) throws IOException, SQLException {
        for (long seed : StoriesTest.seeds()) {
            Path own = folder.resolve("race-" + seed);
            try (Race race = new Race(seed, own, own.resolve("input").toString())) {
                race.check();
            }
        }
    }

    @Test
    void orOfItsBucket(@TempDir Path folder) throws IOException {
        StoriesTest.tellInABucket(Race.class, folder);
    }
}
