package reckon.acceptance.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.acceptance.cluster.Reckon;
import reckon.acceptance.cluster.RunningCluster;

class ReferenceExpectTest {
    @Test
    void theReferenceReadsEqualFilesThatAreListed(@TempDir Path folder) throws IOException {
        Path input = Files.createDirectory(folder.resolve("input"));
        String fees = IntStream.range(0, 12)
                .mapToObj(i -> "z" + i + "," + i + "\n")
                .collect(Collectors.joining("", "zone,fee\n", ""));
        Files.writeString(input.resolve("kiel.csv"), fees);
        Files.writeString(input.resolve("ulm.csv"), fees);
        Files.writeString(folder.resolve("fees.sql"), "CREATE TABLE total AS SELECT sum(fee) FROM read_csv('*.csv')");

        assertThat(reference(folder, "kiel.csv\n").err()).contains("ulm.csv is not in the list");
        reference(folder, "kiel.csv\nulm.csv\n").expect(0);
        assertThat(RunningCluster.rows("FROM '" + folder + "/out/total/*.parquet'"))
                .containsExactly("132");
    }

    private static Reckon.Result reference(Path folder, String files) throws IOException {
        return Reckon.call(
                "reference",
                folder.resolve("fees.sql"),
                "--input",
                folder.resolve("input"),
                "--out",
                folder.resolve("out"),
                "--expect",
                Files.writeString(folder.resolve("list"), files));
    }
}
