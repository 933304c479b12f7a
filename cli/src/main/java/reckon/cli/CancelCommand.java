package reckon.cli;

import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import tools.jackson.databind.JsonNode;

@Command(name = "cancel", description = "Ends a run that is not yet committed.")
final class CancelCommand extends KeyCommand {
    @Override
    public Integer call() throws IOException {
        JsonNode run = post("cancel");
        boolean ended =
                List.of("failed", "void", "tried").contains(run.path("state").asString());
        printer.print(
                run,
                () -> ended
                        ? key + " has ended: " + run.path("error").asString("it is a trial, and has published nothing.")
                        : key + " is already committed, and stays.");
        return ended ? Main.DONE : Main.FAILED;
    }
}
