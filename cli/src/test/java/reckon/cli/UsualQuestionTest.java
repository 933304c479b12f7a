package reckon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class UsualQuestionTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "show k",
                "show @k --json --cluster a:1,b:2 --credentials c",
                "diff k",
                "diff j --cluster c k",
                "status --json",
                "status --cluster c"
            })
    void readsWhatTheLibraryDoes(String line) {
        Object expected = switch (line.split(" ", 2)[0]) {
            case "show" -> new ShowCommand();
            case "diff" -> new DiffCommand();
            default -> new StatusCommand();
        };
        new CommandLine(expected).setExpandAtFiles(false).parseArgs(line.split(" ", 2)[1].split(" "));
        assertThat(UsualQuestion.parse(List.of(line.split(" "))).orElseThrow())
                .usingRecursiveComparison()
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "show",
                "show j k",
                "show k --help",
                "show k --role reader",
                "show k --cluster",
                "--json show k",
                "diff i j k",
                "diff k --ignore c",
                "token create a",
                "token create a --role b --role c",
                "status k",
                "--json status",
                "retire k"
            })
    void leavesAllElseToIt(String line) {
        assertThat(UsualQuestion.parse(List.of(line.split(" ")))).isEmpty();
    }

    @Test
    void readsAnOutputButNeverDropsItsVerification() {
        OutputCommand expected = new OutputCommand();
        new CommandLine(expected).parseArgs("k", "--json", "--cluster", "c");
        assertThat(UsualQuestion.parse(List.of("output", "k", "--json", "--cluster", "c"))
                        .orElseThrow())
                .usingRecursiveComparison()
                .isEqualTo(expected);
        assertThat(UsualQuestion.parse(List.of("output", "k", "--unknown"))).isEmpty();
    }
}
