package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import reckon.acceptance.cluster.RunningCluster;

@ExtendWith(Office.Opener.class)
class IndexCommandsTest {
    private static final String UNDECLARED = """
            CREATE MACRO doubled(x) AS 2 * x;
            CREATE TEMP TABLE billed AS
            SELECT id, next_number('$own', row_number() OVER (ORDER BY id)) AS number
            FROM 'in.parquet' WHERE id <> CAST(getvariable('free') AS BIGINT);
            CREATE TABLE lines AS SELECT number, doubled(id) AS code FROM billed;
            """;
    private static final String ON_IDS = UNDECLARED + "CREATE UNIQUE INDEX $own ON billed (id)";
    private static final Object[] FREE = {"variables", Map.of("free", "0"), "again", true};

    private final Office office;

    IndexCommandsTest(Office office) {
        this.office = office;
    }

    @Test
    void publishedKeysAreAdoptedByNameAndOldDuplicatesStayListed() throws IOException {
        String onCodes = UNDECLARED + "CREATE UNIQUE INDEX $own ON lines (code)";
        deliver("1, 2");
        office.publish("odd *//[key]/", UNDECLARED, "variables", Map.of("free", "0"));
        bill("first", UNDECLARED, "2, 3");
        office.adoptRuns(onCodes, "odd *//[key]/").expect(0);

        String warning = office.adoptRuns(onCodes, "first").expect(0).out();
        assertThat(office.call(List.of("index", "list")).expect(0).out())
                .contains(office.key("first") + ": adopted, 2 key(s); its adoption found 1 key(s)");

        assertThat(warning).contains("1 key(s)", "billed more than once");
        assertThat(office.call(List.of("show", office.key("odd *//[key]/")))
                        .expect(0)
                        .out())
                .doesNotContain("will be refused");
        assertThat(RunningCluster.rows("FROM '" + office.warehouse() + "/"
                        + warning.replaceFirst("(?s).*reckon output ([-\\w]+).*", "$1")
                        + "/adopted_duplicates/*.parquet'"))
                .containsExactly("4,2," + office.key("first") + "," + office.key("odd *//[key]/"));
        office.call(List.of("retire", office.key("first"))).expect(0);
        deliver("3");
        office.assertClaimed(onCodes, FREE);
    }

    @Test
    void anOldInputMustBeWhatTheRunRead() throws IOException {
        bill("first", UNDECLARED, "0, 1, 2");
        Object[] itsOwn = {"--run", office.key("first"), "--set", "free=0"};
        deliver("0, 1, 3");
        assertThat(office.refusal("second", ON_IDS, FREE)).contains("reckon index adopt");
        assertThat(office.adopt(ON_IDS, "--set", "free=0").expect(0).out())
                .contains("lacks the claims of '" + office.key("first"));
        assertThat(office.adopt(ON_IDS, itsOwn).expect(2).err()).contains("in.parquet differs");
        deliver("0, 1, 2");
        assertThat(office.adopt(ON_IDS, "--run", office.key("first"), "--set", "free=1")
                        .expect(2)
                        .err())
                .contains("another value of the variable free");

        assertThat(office.adopt(ON_IDS, itsOwn).expect(0).out()).contains("has adopted", "is ready");

        assertThat(office.refusal("second", ON_IDS, "variables", Map.of("free", "9")))
                .contains(": 2 key(s)");
    }

    @Test
    void aQueryNeedsNoInputAndAWrongTypeCanBeMended(@TempDir Path folder) throws IOException {
        bill("first", UNDECLARED, "1, 2");
        Path file = Files.writeString(folder.resolve("night.sql"), ON_IDS.replace("$own", index()));
        List<?> adopt = List.of("index", "adopt", file, "--run", office.key("first"), "--from");

        assertThat(office.call(adopt, "FROM lines").expect(2).err()).contains("exactly the index's columns");
        office.call(adopt, "SELECT CAST(code AS VARCHAR) FROM lines").expect(0);
        office.call(adopt, "SELECT code // 2 FROM lines -- halved").expect(0);

        office.assertClaimed(ON_IDS, FREE);
        office.call(List.of("index", "forget", index(), "--all")).expect(0);
        assertThat(claims()).isEmptyDirectory();
    }

    @Test
    void skippedAndForgottenRunsAreListedAndCanBeBilledAgain() throws IOException {
        bill("skipped", UNDECLARED, "1");
        assertThat(office.adoptRuns(ON_IDS, "skipped", "--skip").expect(0).out())
                .contains("'" + office.key("skipped") + "', which stay open to a second bill");
        bill("old", ON_IDS, "2");
        bill("first", ON_IDS, "3, 4");

        office.call(List.of("index", "forget", index(), "--before", "misspelt")).expect(2);
        office.call(List.of("index", "forget", index())).expect(2);
        office.call(List.of("index", "forget", index(), "--before", office.key("first")))
                .expect(0);

        String ofOtherTests = "(?m)^  (?!" + office.key("") + ").*\\n";
        assertThat(office.call(List.of("index", "list", index()))
                        .expect(0)
                        .out()
                        .replaceAll(ofOtherTests, ""))
                .isEqualTo("""
                $own (id INTEGER): 2 key(s) of 1 run(s)
                  $own-skipped: skipped
                  $own-old: forgotten
                  $own-first: declared, 2 key(s)
                """.replace("$own", index()));
        assertThat(claims().toFile().list()).hasSize(1);
        office.assertClaimed(ON_IDS, FREE);
        bill("again", ON_IDS, "1, 2");
    }

    @Test
    void anAdoptionCannotOverwriteClaimsThatAreWhole() throws IOException {
        bill("first", ON_IDS, "1");

        assertThat(office.adopt(ON_IDS, "--set", "free=0", "--run", office.key("first"), "--from", "SELECT 7")
                        .expect(0)
                        .out())
                .contains("keeps its own claims");

        office.assertClaimed(ON_IDS, FREE);
        deliver("7");
        assertThat(office.publish("next", ON_IDS, FREE).path("input_rows").asInt())
                .isOne();
    }

    private String index() {
        return office.key("").replace("-", "");
    }

    private Path claims() {
        return Path.of(office.warehouse(), ".reckon/claims", index());
    }

    private void bill(String name, String sql, String ids) {
        deliver(ids);
        office.publish(name, sql, FREE);
    }

    private void deliver(String ids) {
        office.write("in.parquet", "SELECT unnest([" + ids + "]) AS id");
    }
}
