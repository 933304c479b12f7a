package reckon.cli;

import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import reckon.sql.OutputComparison;

@Command(
        name = "compare",
        description = "Checks that two sets of outputs have the same tables, columns, types and rows.")
final class CompareCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "EXPECTED", description = "A folder with one subfolder for each table.")
    Path expected;

    @Parameters(index = "1", paramLabel = "ACTUAL", description = "Another such folder.")
    Path actual;

    @Mixin
    Printer printer;

    @Override
    public Integer call() {
        OutputComparison comparison = OutputComparison.of(expected, actual);
        printer.print(comparison, comparison::toString);
        return comparison.isEqual() ? Main.DONE : Main.FAILED;
    }
}
