package reckon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class UsualRunTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "p.sql --key k --input in",
                "p.sql --dry-run --input in --mount a=b --mount=c=s3://d",
                "--input=s3://b/x=1 --key=a=b --json p=q.sql --set a=b=c --set=d= --set a=${x},'y' --set=e=-1",
                "p.sql --key k --input in --again --allow-duplicates --input-on-workers --expect l --expect-files 12",
                "@p --key k --input in --time-zone UTC --deadline 06:00 --cluster a:1,b:2 --credentials c --plan naive"
                        + " --replaces=j"
            })
    void readsWhatTheLibraryDoes(String line) {
        RunCommand expected = new RunCommand();
        new CommandLine(expected).setExpandAtFiles(false).parseArgs(line.split(" "));
        assertThat(UsualRun.parse(List.of(line.split(" "))).orElseThrow())
                .usingRecursiveComparison()
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "--help",
                "--key j",
                "q.sql",
                "--json --json",
                "--json=false",
                "--set a",
                "--set \"a=b\"=c",
                "--replaces",
                "--replaces --json",
                "--replaces=",
                "--expect-files 010",
                "--edges keep",
                "-- x"
            })
    void leavesAllElseToIt(String more) {
        assertThat(UsualRun.parse(List.of(("p.sql --key k --input in " + more).split(" "))))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"--key k --input in", "p.sql --input in", "p.sql --key k"})
    void andWhatIsMissing(String line) {
        assertThat(UsualRun.parse(List.of(line.split(" ")))).isEmpty();
    }
}
