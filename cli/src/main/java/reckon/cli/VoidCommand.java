package reckon.cli;

import java.io.IOException;
import picocli.CommandLine.Command;
import tools.jackson.databind.JsonNode;

@Command(
        name = "void",
        description = "Gives up a committed run that cannot become visible. The next run gets its numbers.")
final class VoidCommand extends KeyCommand {
    @Override
    public Integer call() throws IOException {
        JsonNode run = post("void");
        printer.print(run, () -> key + ": " + run.path("error").asString());
        return Main.DONE;
    }
}
