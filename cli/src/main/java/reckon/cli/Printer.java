package reckon.cli;

import java.io.IOException;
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

    /** For a command whose result is what it prints. */
    static void requirePrinted() throws IOException {
        if (System.out.checkError()) {
            throw new IOException("cannot write the result to standard output. Make room, and repeat the command.");
        }
    }

    static void printError(String error) {
        System.err.println("reckon: " + Shown.lines(error));
    }

    static void printJson(Object result) {
        System.out.println(QuickJson.write(result));
    }
}
