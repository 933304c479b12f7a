package reckon.transfer.deliver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reckon.transfer.deliver.Runs.deliver;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.s3.LocalS3;
import reckon.s3.S3Address;
import reckon.s3.S3Store;
import reckon.transfer.place.Place;

class CsvTargetTest {
    @TempDir
    Path warehouse;

    @TempDir
    Path folder;

    @Test
    void aTableIsOneFileThatARepeatDoesNotBringBack() throws IOException {
        PublishedRun run = run(
                "t", "SELECT -1.50 AS \"a,b\", 'say \"ö\"' AS s, DATE '2027-01-04' AS d",
                "t", "SELECT 2.00 AS \"a,b\", '' AS s, NULL::DATE AS d",
                "none", "SELECT 1 AS n WHERE false");

        assertThat(deliver(run, to("out", null, null)).repeated()).isFalse();

        assertThat(Files.readString(folder.resolve("out/t.csv")))
                .isEqualTo("\"a,b\",s,d\n-1.50,\"say \"\"ö\"\"\",2027-01-04\n2.00,\"\",\n");
        assertThat(Files.readString(folder.resolve("out/none.csv"))).isEqualTo("n\n");
        Files.delete(folder.resolve("out/t.csv"));
        assertThat(deliver(run, to("out", null, null)).repeated()).isTrue();
        assertThat(folder.resolve("out/t.csv")).doesNotExist();
        assertThatThrownBy(() ->
                        deliver(new PublishedRun("mon", "another", List.of(), run.files()), to("out", null, null)))
                .hasMessageContaining("is never written again");
    }

    @Test
    void eachValueHasAFileOfItsOwn() throws IOException {
        PublishedRun run = run(
                "t",
                "SELECT unnest(['../ö', '', NULL, 'NULL', '01', '1', 'a,\"' || chr(10), '1']) AS Entity, unnest(range(8)) AS n");

        deliver(run, to("out", "entity", null));

        assertThat(folder.resolve("out/t").toFile().list())
                .containsExactlyInAnyOrder(
                        "Entity=%2E.%2F%C3%B6.csv",
                        "Entity=.csv",
                        "Entity.csv",
                        "Entity=NULL.csv",
                        "Entity=01.csv",
                        "Entity=1.csv",
                        "Entity=a%2C%22%0A.csv");
        assertThat(Files.readString(folder.resolve("out/t/Entity=1.csv"))).isEqualTo("Entity,n\n1,5\n1,7\n");
        assertThat(Files.readString(folder.resolve("out/t/Entity.csv"))).isEqualTo("Entity,n\n,2\n");
        assertThat(Files.readString(folder.resolve("out/t/Entity=a%2C%22%0A.csv")))
                .isEqualTo("Entity,n\n\"a,\"\"\n\",6\n");
        assertThatThrownBy(() -> deliver(run, to("other", "depot", null)))
                .hasMessageContaining("t has no column depot");
    }

    @Test
    void moreRowsThanAreHeldKeepTheirOrder() throws IOException {
        deliver(
                run("t", "SELECT n % 3 AS e, n, repeat('x', 1000) AS pad FROM range(40000) t(n)"),
                to("out", "e", null));

        String expected = IntStream.range(0, 40000)
                .filter(n -> n % 3 == 1)
                .mapToObj(n -> "1," + n + "," + "x".repeat(1000) + "\n")
                .collect(Collectors.joining("", "e,n,pad\n", ""));
        assertThat(Files.readString(folder.resolve("out/t/e=1.csv")).equals(expected))
                .isTrue();
    }

    @Test
    void theNumberOfFilesIsBounded() {
        assertThatThrownBy(() -> deliver(run("t", "FROM range(10001) t(n)"), to("out", "n", null)))
                .hasMessageContaining("t.n has more than 10000 values");
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void aFormulaIsRefusedUntilTheUserChooses() throws IOException {
        PublishedRun run = run(
                "t",
                "SELECT unnest(['-5', 'a=b', '=1+1', ' @x', '+49 30', '-A1']) AS note, -1 AS n",
                "u",
                "SELECT 1 AS \"=n\"");

        assertThatThrownBy(() -> deliver(run, to("out", null, null), "t"))
                .hasMessageContainingAll("t.note has the text '=1+1'", "--formulas escape");
        assertThatThrownBy(() -> deliver(run, to("out", null, null), "u"))
                .hasMessageContaining("u has the column '=n'");
        assertThat(folder).isEmptyDirectory();
        deliver(run, to("escaped", null, CsvTarget.Formulas.ESCAPE));
        deliver(run, to("kept", null, CsvTarget.Formulas.KEEP));

        assertThat(Files.readAllLines(folder.resolve("escaped/t.csv")))
                .containsExactly("note,n", "-5,-1", "a=b,-1", "'=1+1,-1", "' @x,-1", "'+49 30,-1", "'-A1,-1");
        assertThat(Files.readAllLines(folder.resolve("escaped/u.csv"))).containsExactly("'=n", "1");
        assertThat(Files.readAllLines(folder.resolve("kept/t.csv")))
                .containsExactly("note,n", "-5,-1", "a=b,-1", "=1+1,-1", " @x,-1", "+49 30,-1", "-A1,-1");
    }

    @Test
    void aRunOnAStoreGoesToAPrefix() throws IOException {
        S3Store store = LocalS3.shared().store();
        S3Address bucket = LocalS3.shared().newBucket();
        PublishedRun.File local = run("t", "SELECT 'a b' AS e").files().getFirst();
        store.upload(Path.of(local.location()), bucket.resolve("part"));
        PublishedRun run = new PublishedRun(
                "mon",
                "id",
                List.of(),
                List.of(new PublishedRun.File("t", bucket.resolve("part").toString(), 1, local.crc32c())));

        try (Parcel parcel = new Parcel(run, List.of(), () -> store, (_, _) -> {})) {
            new CsvTarget(Place.at(bucket.resolve("out").toString(), () -> store), "e", null).take(parcel);
        }

        assertThat(store.download(bucket.resolve("out/t/e=a%20b.csv"), folder.resolve("got")))
                .isTrue();
        assertThat(Files.readString(folder.resolve("got"))).isEqualTo("e\na b\n");
    }

    private Target to(String name, String splitBy, CsvTarget.Formulas formulas) throws IOException {
        return new CsvTarget(Place.at(folder.resolve(name).toString(), S3Store::shared), splitBy, formulas);
    }

    private PublishedRun run(String... tablesAndQueries) throws IOException {
        return Runs.of(warehouse, "mon", List.of(), tablesAndQueries);
    }
}
