package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.known.ExpectedToFail;

/** What was listed or delivered is billed, excluded by name, or refused. */
@ExtendWith(Office.Opener.class)
class LeftOutTest {
    private static final String IDS = "CREATE TABLE ids AS SELECT id FROM read_csv('in/**/*.csv'%s) %s;";
    private static final String ALL = IDS.formatted("", "");
    private static final String DECLARED = ", columns = {id: 'BIGINT'}";

    private final Office office;
    private int runs;

    LeftOutTest(Office office) {
        this.office = office;
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ", columns = {id: 'BIGINT'}"})
    void aListedFileIsMissingUnlessAFilterRulesItsFolderOut(String options) throws IOException {
        write("in/day=1/depot=kiel/a.csv", 1);
        write("in/day=2/depot=kiel/a.csv", 1);
        list(
                "in/day=1/depot=kiel/a.csv",
                "in/day=2/depot=kiel/a.csv",
                "in/day=2/depot=kiel/b.csv",
                "in/day=3/depot=ulm/a.csv");
        assertThat(billed(IDS.formatted(options, "WHERE day = 1"))).containsExactly("1");
        assertThat(refusal(IDS.formatted(options, "WHERE day = 2"))).contains("in/day=2/depot=kiel/b.csv is missing");
        for (String filter : List.of("WHERE day IN (1, 3)", "WHERE day = 3", "WHERE day = 1 OR depot = 'ulm'")) {
            assertThat(refusal(IDS.formatted(options, filter))).contains("in/day=3/depot=ulm/a.csv is missing");
        }
        assertThat(billed(IDS.formatted(options, "WHERE day IN (1, 3)"), "exclude", List.of("in/day=3")))
                .containsExactly("1");
        assertThat(billed(IDS.formatted(options, "WHERE day = 2"), "exclude", List.of("SHA256SUMS")))
                .containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"in/_late/day=1/b.csv", "in/_b.csv"})
    void anUnderscoreHidesNothingBesideFoldersThatAreRuledOut(String late) throws IOException {
        write("in/day=1/a.csv", 1);
        write("in/day=2/a.csv", 2);
        write(late, 3);
        write("in/_logs/job.txt", 4);
        String sql = IDS.formatted(", columns = {id: 'BIGINT'}", "WHERE day = 1");
        assertThat(refusal(sql)).contains("would skip " + late);
        assertThat(refusal(sql, "input", office.copyToS3())).contains("would skip " + late);
        assertThat(office.publish("pruned", sql, "exclude", List.of(late))
                        .path("input_files")
                        .asInt())
                .isEqualTo(1);
    }

    @Test
    void aNightWithoutAFolderIsEmptyBesideOneThatAnUnderscoreHides() throws IOException {
        write("in/day=1/a.csv", 1);
        write("in/_logs/job.txt", 4);
        assertThat(billed(IDS.formatted(DECLARED, "WHERE day = 2"))).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"SHA256SUMS", "ulm-2027.sha256", "_temporary/0/day=2/a.csv"})
    void aDepotShowsThatItsDayHasNotComeThoughAllOfItsFoldersAreRuledOut(String sign) throws IOException {
        write("in/depot=kiel/day=1/a.csv", 1);
        write("in/depot=kiel/day=2/a.csv", 2);
        write("in/depot=kiel/day=3/a.csv", 3);
        write("in/depot=ulm/day=1/a.csv", 4);
        write("in/depot=ulm/" + sign, 5);
        boolean isList = !sign.startsWith("_");
        if (isList) {
            Files.writeString(office.input.resolve("in/depot=ulm/" + sign), sumOf(5, "day=2/a.csv"));
        }
        String sql = IDS.formatted(DECLARED, "WHERE day = 2");
        for (String input : List.of(office.input.toString(), office.copyToS3())) {
            assertThat(refusal(sql, "input", input))
                    .contains(isList ? "in/depot=ulm/day=2/a.csv is missing" : "in/depot=ulm/_temporary has no");
        }
        write("in/depot=ulm/_SUCCESS", 0);
        assertThat(office.publish("whole", IDS.formatted(DECLARED, "WHERE day = 3"))
                        .path("input_files")
                        .asInt())
                .isEqualTo(1);
    }

    @Test
    void aLinkIntoWhatIsExcludedAsAWholeIsNotLeftOutInSilence() throws IOException {
        write("in/kiel.csv", 1);
        write("in/_versions/ulm-2.csv", 2);
        Files.createSymbolicLink(office.input.resolve("in/ulm.csv"), Path.of("_versions/ulm-2.csv"));
        assertThat(billed(ALL)).containsExactly("1", "2");
        write("in/_versions/ulm-1.csv", 3);
        assertThat(refusal(ALL)).contains("would skip in/_versions/ulm-1.csv");
        for (String versions : List.of("in/_versions", "in/_versions/*")) {
            assertThat(refusal(ALL, "exclude", List.of(versions))).contains("in/ulm.csv is a link");
            assertThat(billed(ALL, "exclude", List.of(versions, "in/ulm.csv"))).containsExactly("1");
        }
        assertThat(billed(ALL.replace("**/", ""))).containsExactly("1", "2");
    }

    @Test
    void anExclusionMayNameAFileWithBrackets() throws IOException {
        write("in/a.csv", 1);
        write("in/resend[1].csv", 2);
        assertThat(billed(ALL, "exclude", List.of("in/resend[1].csv"))).containsExactly("1");
    }

    @Test
    void anExclusionWithAWildcardHoldsUnderEveryNameOfAFile() throws IOException {
        write("in/a.csv", 1);
        write("in/b.csv", 2);
        Files.createSymbolicLink(office.input.resolve("current"), Path.of("in"));
        assertThat(refusal(ALL, "exclude", List.of("current/b.csv"))).contains("is the same file");
        for (String excluded : List.of("current/b*.csv", "cur*/b.csv", "current/**/b.*", "c*")) {
            assertThat(refusal(ALL, "exclude", List.of(excluded))).contains("current/", "is the same file");
        }
        assertThat(billed(ALL, "exclude", List.of("current/b*.csv", "in/b.csv")))
                .containsExactly("1");
        assertThat(billed(ALL, "exclude", List.of("current/c*.csv", "gone/*/b.csv", "current/**/c.*")))
                .containsExactly("1", "2");
    }

    @Test
    void aLinkOutsideTheSearchIsFollowedAtAnyDepth() throws IOException {
        write("in/a.csv", 1);
        write("in/b.csv", 2);
        Files.createSymbolicLink(office.input.resolve("tonight.csv"), Path.of("in/b.csv"));
        assertThat(refusal(ALL, "exclude", List.of("tonight.*"))).contains("is the same file");
        ExpectedToFail.because(
                "finding it would take a walk through the whole input",
                () -> assertThat(refusal(ALL, "exclude", List.of("**/tonight.*")))
                        .isNotEmpty());
    }

    @Test
    void anExclusionHoldsInAMountThatHasTheSameFile() throws IOException {
        write("south/a.csv", 1);
        write("south/b.csv", 2);
        Object mounts = Map.of("in", office.input.resolve("south").toString());
        assertThat(billed(ALL, "mounts", mounts, "exclude", List.of("in/b.csv")))
                .containsExactly("1");
        Files.createSymbolicLink(office.input.resolve("current"), Path.of("south"));
        for (String excluded : List.of("south/b.csv", "s*/b.*", "current/b.csv")) {
            assertThat(refusal(ALL, "mounts", mounts, "exclude", List.of(excluded)))
                    .contains("but in/b.csv is the same file");
        }
        assertThat(billed(ALL, "mounts", mounts, "exclude", List.of("south/b.csv", "in/b.csv")))
                .containsExactly("1");
        write("north/b.csv", 3);
        assertThat(billed(ALL, "mounts", mounts, "exclude", List.of("north/b.csv")))
                .containsExactly("1", "2");

        Files.delete(office.input.resolve("current"));
        String bucket = office.copyToS3();
        assertThat(refusal(
                        ALL,
                        "input",
                        bucket,
                        "mounts",
                        Map.of("in", bucket + "south"),
                        "exclude",
                        List.of("south/b.csv")))
                .contains("but in/b.csv is the same file");
    }

    @Test
    void aFileMustHaveEachOfItsChecksums() throws IOException {
        write("in/a.csv", 1);
        Files.writeString(office.input.resolve("in/a.csv.md5"), DigestUtils.md5Hex("id\n2\n"));
        assertThat(refusal(ALL)).contains("in/a.csv has the checksum");
        list("in/a.csv");
        for (String input : List.of(office.input.toString(), office.copyToS3())) {
            assertThat(refusal(ALL, "input", input)).contains("instead of " + DigestUtils.md5Hex("id\n2\n"));
        }
        Files.writeString(office.input.resolve("in/a.csv.md5"), DigestUtils.md5Hex("id\n1\n"));
        assertThat(billed(ALL)).containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SHA256SUMS", "night.sha256", "sha256sums.txt", "in/2027-01-04.SHA256SUM"})
    void aListAboveTheSearchCountsUnderAnyOfItsNames(String name) throws IOException {
        write("in/day=1/a.csv", 1);
        write("in/day=2/a.csv", 2);
        write("other.csv", 3);
        Files.writeString(office.input.resolve("other.csv.md5"), "of no concern");
        Files.writeString(office.input.resolve("other.md5"), "0".repeat(33));
        Files.writeString(office.input.resolve("archive.tar.md5"), DigestUtils.md5Hex("archive"));
        String folder = name.startsWith("in/") ? "" : "in/";
        String sql = IDS.formatted(DECLARED, "WHERE day = 1");
        Files.writeString(office.input.resolve(name), sumOf(2, folder + "day=1/a.csv"));
        for (String input : List.of(office.input.toString(), office.copyToS3())) {
            assertThat(refusal(sql, "input", input)).contains("in/day=1/a.csv has the checksum");
        }
        assertThat(billed(sql, "exclude", List.of(name))).containsExactly("1");
        Files.writeString(
                office.input.resolve(name), sumOf(1, folder + "day=1/a.csv") + sumOf(1, folder + "day=2/b.csv"));
        assertThat(billed(sql)).containsExactly("1");
        assertThat(refusal(ALL)).contains("in/day=2/b.csv is missing");
    }

    @Test
    void anExclusionWithoutAWildcardMustNameSomething() throws IOException {
        write("in/kiel/a.csv", 1);
        write("in/ulm/b.csv", 2);
        for (String input : List.of(office.input.toString(), office.copyToS3())) {
            for (String misspelt : List.of("in/ulm/b.cs", "b.csv", "in/ul", "in/kiel/a.csv/b")) {
                assertThat(refusal(ALL, "input", input, "exclude", List.of(misspelt)))
                        .contains("--exclude names " + misspelt);
            }
            assertThat(billed(ALL, "input", input, "exclude", List.of("./in/ulm/", "**/*_resend*")))
                    .containsExactly("1");
        }
        assertThat(billed(
                        ALL,
                        "exclude",
                        List.of("in/bonn"),
                        "expect",
                        expected("in/kiel/a.csv", "in/ulm/b.csv", "in/bonn/c.csv")))
                .containsExactly("1", "2");

        office.publish("repeated", ALL, "exclude", List.of("in/ulm/b.csv"));
        office.remove("in/ulm");
        office.publish("repeated", ALL, "exclude", List.of("in/ulm/b.csv"));
    }

    @Test
    void anExclusionHoldsUnderEveryNameOfAFile() throws IOException {
        write("in/kiel/a.csv", 1);
        write("in/ulm/b.csv", 2);
        Files.createSymbolicLink(office.input.resolve("in/ulm/latest.csv"), Path.of("b.csv"));
        Files.createSymbolicLink(office.input.resolve("in/current"), Path.of("ulm"));
        Files.createSymbolicLink(office.input.resolve("tonight.csv"), Path.of("in/ulm/b.csv"));
        assertThat(billed(ALL, "exclude", List.of("in/ulm/b.csv"))).containsExactly("1");
        assertThat(billed(ALL, "exclude", List.of("in/ulm"))).containsExactly("1");
        for (String link :
                List.of("in/ulm/latest.csv", "in/current", "in/current/b.csv", "**/latest.*", "tonight.csv")) {
            assertThat(refusal(ALL, "exclude", List.of(link))).contains("is the same file", "in/ulm");
            assertThat(billed(ALL, "exclude", List.of(link, "in/ulm/b.csv"))).containsExactly("1");
        }
    }

    @Test
    void aListedFileMustReachAnOutputOrACheck() throws IOException {
        write("in/a.csv", 1);
        write("south/b.csv", 2);
        Object list = expected("in/a.csv", "south/b.csv");
        String view = "CREATE VIEW south AS FROM read_csv('south/*.csv');";
        assertThat(refusal(view + ALL, "expect", list)).contains("south/b.csv would not be read");
        assertThat(billed(view + ALL + "SELECT error('negative') FROM south WHERE id < 0;", "expect", list))
                .containsExactly("1");
        assertThat(billed(ALL, "expect", list, "exclude", List.of("south"))).containsExactly("1");
    }

    private void write(String path, int id) throws IOException {
        Path file = office.input.resolve(path);
        Files.createDirectories(file.getParent());
        Files.setLastModifiedTime(Files.writeString(file, "id\n" + id + "\n"), FileTime.fromMillis(0));
    }

    private void list(String... paths) throws IOException {
        Files.writeString(
                office.input.resolve("SHA256SUMS"),
                Stream.of(paths).map(path -> sumOf(1, path)).collect(Collectors.joining()));
    }

    private static String sumOf(int id, String path) {
        return DigestUtils.sha256Hex("id\n" + id + "\n") + "  " + path + "\n";
    }

    private List<String> billed(String sql, Object... fields) {
        return RunningCluster.table(office.publish("run-" + runs++, sql, fields), "ids");
    }

    private String refusal(String sql, Object... fields) {
        return office.refusal("run-" + runs++, sql, fields);
    }

    private static List<Map<String, String>> expected(String... paths) {
        return Stream.of(paths).map(path -> Map.of("path", path)).toList();
    }
}
