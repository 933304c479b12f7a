package reckon.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import reckon.client.Client;
import reckon.plan.Lists;
import tools.jackson.databind.JsonNode;

@Command(name = "project", description = "Manages projects, each of which has keys, series and indexes of its own.")
final class ProjectCommand {
    private static final String PATH = "/v1/projects";

    static final class Declaration {
        @Parameters(paramLabel = "NAME", description = "The project, which owns the keys under NAME/.")
        String name;

        @Option(
                names = "--input-root",
                paramLabel = "PLACE",
                description = "A folder or s3:// prefix that its tokens may read. Repeatable.")
        List<String> roots = new ArrayList<>();

        @Mixin
        ClusterOptions cluster;

        @Mixin
        Printer printer;

        int send(String action) throws IOException {
            Map<String, Object> wish = Map.of("input_roots", Lists.map(roots, PipelineFile::absolute));
            JsonNode project = cluster.with(
                    ClusterOptions.PATIENCE, client -> client.post(PATH + "/" + Client.encode(name) + action, wish));
            printer.print(project, () -> lineOf(project));
            return Main.DONE;
        }
    }

    @Command(
            name = "create",
            description = "Declares a project for good. Refused if a run has a key that begins with NAME/.")
    int create(@Mixin Declaration project) throws IOException {
        return project.send("");
    }

    @Command(name = "update", description = "Gives a project these input roots, in place of all that it had.")
    int update(@Mixin Declaration project) throws IOException {
        return project.send("/update");
    }

    @Command(name = "list", description = "Shows the projects and their input roots.")
    int list(@Mixin ClusterOptions cluster, @Mixin Printer printer) throws IOException {
        List<JsonNode> projects = cluster.with(ClusterOptions.PATIENCE, client -> client.get(PATH)).stream()
                .flatMap(listing -> listing.path("projects").valueStream())
                .toList();
        printer.print(
                Map.of("projects", projects),
                () -> projects.isEmpty()
                        ? "There is no project."
                        : Shown.eachOnALine(Lists.map(projects, ProjectCommand::lineOf)));
        return Main.DONE;
    }

    private static String lineOf(JsonNode project) {
        List<String> roots = project.path("input_roots")
                .valueStream()
                .map(JsonNode::asString)
                .toList();
        return "%s owns the keys under %1$s/, and its tokens read %s."
                .formatted(project.path("name").asString(), roots.isEmpty() ? "no input" : String.join(", ", roots));
    }
}
