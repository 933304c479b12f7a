package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import reckon.acceptance.cluster.Reckon;
import reckon.acceptance.known.ExpectedToFail;
import reckon.testing.Tool;

/** Known issues in which a fault of the leader's own machine decides a night, though two sound coordinators could lead. */
class IllLeaderTest {
    /** More than one, since a busy machine may depose the leader by chance. */
    private static final int NIGHTS = 3;

    private static final String FILL = "head -c 300m /dev/zero >\"$0/filler\" || true";

    @Test
    void aLeaderWhoseDiskOrMountIsIllCostsNoNight() throws IOException {
        Tool.MOUNTS.require();
        Tool.MINIO.require();
        try (Trial trial = new Trial("ill-leader", new Setup(List.of(), "auto", false, Setup.Store.BUCKET, 0))) {
            Path temporary = Files.createDirectory(trial.folder.resolve("tmp"));
            Path drop = Files.createDirectories(trial.folder.resolve("share/drop"));
            Files.setLastModifiedTime(
                    Files.writeString(drop.resolve("a.csv"), "id,amount\n1,100\n"), FileTime.fromMillis(0));
            Files.writeString(trial.folder.resolve("night.sql"), """
                    CREATE TABLE invoices AS FROM read_csv('a.csv');
                    CREATE CHECK large WARN AS FROM invoices WHERE amount > 1000000;""");
            for (Node coordinator : trial.cluster.coordinators) {
                coordinator.wrap(Outpost.withDisk(temporary, "256m"));
                coordinator.setProperty("java.io.tmpdir", temporary.toString());
                coordinator.setProperty("reckon.electionTimeoutMillis", "2000");
            }
            trial.start(1);
            assertThat(errorOf(trial, "sound")).isEmpty();

            String fullTemporary = errorBeside(trial, "tmp", _ -> temporary, FILL, "rm \"$0/filler\"");
            String fullFolder = errorBeside(
                    trial,
                    "disk",
                    leader -> leader.folder.resolve("scratch"),
                    "mount -t tmpfs -o size=4k disk \"$0\"; " + FILL,
                    "umount --lazy \"$0\"");
            String illMount = errorBeside(
                    trial,
                    "mount",
                    _ -> trial.folder.resolve("share"),
                    "mount -t tmpfs disk \"$0\"; ln -s drop \"$0/drop\"",
                    "umount --lazy \"$0\"");

            assertThat(errorOf(trial, "sound-again")).isEmpty();
            assertThat(List.of(fullTemporary, fullFolder))
                    .allMatch(error -> error.isEmpty() || error.contains("No space left"));
            assertThat(illMount).matches("(?s)|.*symbolic links.*");
            ExpectedToFail.because(
                    "planning needs the leader's temporary folder",
                    () -> assertThat(fullTemporary).isEmpty());
            ExpectedToFail.because(
                    "the file of an empty table needs the leader's disk",
                    () -> assertThat(fullFolder).isEmpty());
            ExpectedToFail.because(
                    "the leader alone lists the input",
                    () -> assertThat(illMount).isEmpty());
        }
    }

    /** The scripts get the place as $0, and see the mounts of the leader, which no other node shares. */
    private static String errorBeside(
            Trial trial, String name, Function<Node, Path> placeOf, String fault, String repair) {
        String error = "";
        for (int night = 0; night < NIGHTS && error.isEmpty(); night++) {
            Node leader = trial.cluster.leader();
            List<String> inside = Outpost.withMountsOf(leader);
            Shell.run(inside, "sh", "-ec", fault, placeOf.apply(leader).toString());
            error = errorOf(trial, name + "-" + night);
            Shell.run(inside, "sh", "-ec", repair, placeOf.apply(leader).toString());
        }
        return error;
    }

    private static String errorOf(Trial trial, String key) {
        Reckon.Result night = trial.cluster.call(
                "run",
                trial.folder.resolve("night.sql"),
                "--input",
                trial.folder.resolve("share/drop"),
                "--key",
                key,
                "--deadline",
                "10m");
        return night.exitCode() == 0 ? "" : night.json().path("error").asString();
    }
}
