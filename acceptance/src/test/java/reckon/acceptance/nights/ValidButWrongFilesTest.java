package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.known.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** Known issues: files that are valid, and are not what their sender meant. The right rows or a refusal would both do. */
@ExtendWith(Office.Opener.class)
class ValidButWrongFilesTest {
    @ParameterizedTest
    @CsvSource(delimiter = '~', quoteCharacter = '`', textBlock = """
            the file is cut within a number  ~ id,amount/1,10.00/2,12                       ~ sum(amount) ~ types = {amount: 'DECIMAL(12,2)'} ~ 135.50
            words are taken for the header   ~ Acme,Kiel/Beta,Ulm/                          ~ count(*)    ~ delim = ','                       ~ 2
            """)
    void aCsvFileIsReadAsItWasMeantOrRefused(
            String bug, String text, String value, String option, String meant, Office office) throws IOException {
        Files.setLastModifiedTime(
                Files.writeString(office.input.resolve("a.csv"), text.replace('/', '\n')), FileTime.fromMillis(0));

        assertRightOrRefused(bug, office, "SELECT " + value + " FROM read_csv('a.csv', " + option + ")", meant);
    }

    @Test
    void soIsAParquetPageWithAFlippedBit(Office office) throws IOException {
        Path file = office.write("a.parquet", "SELECT '500.00' AS amount", "COMPRESSION uncompressed");
        String flipped = Files.readString(file, StandardCharsets.ISO_8859_1).replace("500.00", "400.00");
        Files.setLastModifiedTime(
                Files.writeString(file, flipped, StandardCharsets.ISO_8859_1), FileTime.fromMillis(0));

        assertRightOrRefused("the page has no checksum", office, "FROM 'a.parquet'", "500.00");
    }

    private static void assertRightOrRefused(String bug, Office office, String query, String meant) {
        JsonNode run = office.submit("night", "CREATE TABLE $own AS " + query);
        List<String> rows = run.hasNonNull("error") ? List.of() : RunningCluster.table(run, office.own("$own"));
        ExpectedToFail.because(bug, () -> assertThat(rows).isSubsetOf(meant));
    }
}
