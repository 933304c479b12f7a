package reckon.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import reckon.columns.Batches;
import reckon.columns.Vectors;
import reckon.duck.Database;
import reckon.plan.ReckonException;
import reckon.plan.Type;
import reckon.sql.database.Databases;

class SpillHeaderTest {
    private static final String ROWS =
            "SELECT CASE WHEN i % 2048 = 0 THEN repeat(md5(i::TEXT), 12000) ELSE 'x' END AS text FROM range(120000) t(i)";

    /** A block of over 256 KiB has a file of its own. Its second number, which no tag covers, says where its data starts. */
    @Test
    @Timeout(120)
    void aFlippedBitInTheHeadOfASpilledBlockIsNoticed(@TempDir Path spill) throws IOException, InterruptedException {
        try (Database database = Database.open(new Databases.Settings(1, 16 << 20, spill, "UTC", List.of(), ""))) {
            String expected = digest(database, "(" + ROWS + ")");
            database.execute("CREATE TABLE held AS " + ROWS, List.of());
            assertThat(digest(database, "held")).isEqualTo(expected);
            File[] blocks = spill.toFile().listFiles(file -> file.getName().endsWith(".block"));
            assertThat(blocks).isNotEmpty();
            for (File block : blocks) {
                // Until the file has lived long enough to reach a disk.
                while (Files.getAttribute(block.toPath(), "unix:nlink").equals(1)) {
                    Thread.sleep(10);
                }
                flip(block.toPath());
            }
            assertThatThrownBy(() -> digest(database, "held"))
                    .isInstanceOfSatisfying(
                            ReckonException.class, e -> assertThat(e.kind()).isEqualTo(ReckonException.Kind.TRANSIENT));
        }
        assertThat(spill).isEmptyDirectory();
    }

    private static void flip(Path block) throws IOException {
        try (RandomAccessFile bytes = new RandomAccessFile(block.toFile(), "rw")) {
            bytes.seek(8);
            int flipped = bytes.read() ^ 8;
            bytes.seek(8);
            bytes.write(flipped);
        }
    }

    private static String digest(Database database, String rows) {
        List<Type> types = List.of(Type.VARCHAR);
        return Vectors.text(
                Batches.collect(database.query("SELECT bit_xor(hash(text))::TEXT FROM " + rows, types), types)
                        .vector(0),
                0);
    }
}
