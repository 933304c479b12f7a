package reckon.cli;

import java.util.function.Supplier;
import picocli.CommandLine.Option;
import reckon.client.QuickJson;

/** Prints a command's result, for people or for scripts. */
final class Printer {
    @Option(names = "--json", description = "Print the result as one JSON object.")
    boolean json;

    void print(Object result, Supplier<String> forPeople) {
        if (json) {
            printJson(result);
        } else {
            System.out.println(Shown.lines(forPeople.get()));
        }
    }

    static void printError(String error) {
        System.err.println("reckon: " + Shown.lines(error));
    }

    static void printJson(Object result) {
        System.out.println(QuickJson.write(result));
    }
}
