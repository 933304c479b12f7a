package reckon.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import reckon.api.PipelineRequest;
import reckon.client.Client;
import reckon.example.Night;
import reckon.example.NightWriter;
import reckon.example.PreparedNight;
import reckon.example.Settlement;
import reckon.local.Layout;
import reckon.local.TemporaryCluster;
import reckon.plan.Plural;
import reckon.plan.ReckonException;
import reckon.plan.index.IndexHistory.Waivers;
import reckon.sql.Sql;
import reckon.sql.database.Databases;
import tools.jackson.databind.JsonNode;

@Command(
        name = "demo",
        description =
                "Settles a small generated night on a throwaway local cluster, and checks it against a single-machine run.")
final class DemoCommand implements Callable<Integer> {
    private static final Night NIGHT = new Night(1_000_000, 1, LocalDate.parse(Night.USUAL_DAY));
    private static final String INVOICE_LINE = "  %-7s %-11s %-18s %6s %12s %12s";

    @Mixin
    Printer printer;

    @Override
    public Integer call() throws IOException, SQLException {
        try (TemporaryCluster temporary = new TemporaryCluster(TemporaryCluster.usualParent())) {
            say("Generating a night of a million events, and settling it in one DuckDB process to compare with.");
            PreparedNight night = PreparedNight.in(temporary.folder(), NIGHT, NightWriter.Format.PARQUET, false);
            Layout.Size size = Layout.Size.forThisMachine();
            say("Starting 3 coordinators and " + Plural.of(size.workers(), "worker") + ".");
            Client client = temporary.start(size, List.of()).client(ClusterOptions.PATIENCE);
            PlanningOptions options = CommandLine.populateCommand(
                    new PlanningOptions(), night.arguments().toArray(String[]::new));
            PipelineRequest request = options.request("night-" + NIGHT.day(), null, Waivers.NONE);
            say("\n" + client.post("/v1/explain", request).path("text").asString());
            JsonNode run = RunCommand.follow(client, request);
            if (run.has("error")) {
                throw new ReckonException(
                        ReckonException.Kind.DATA, run.path("error").asString());
            }
            Path output = Path.of(run.path("output").asString());
            say(RunCommand.describe(run) + "\n\nThe first invoices:");
            showInvoices(output);
            String verdict = "\nAgainst the single-machine run, " + night.check(output, 0) + ".";
            printer.print(run, () -> verdict);
            say("\nThe demo's SQL settles one day alone. To bill night after night, start from\n"
                    + Settlement.folder().resolve("many-nights.sql")
                    + ",\nwhich bills each shipment once, even if it comes late or again.");
        }
        return Main.DONE;
    }

    private void showInvoices(Path output) throws SQLException {
        String query = "SELECT entity, invoice_no, name, line_count, net, vat FROM read_parquet("
                + Sql.literal(output + "/invoices/*.parquet") + ") ORDER BY entity, invoice_no LIMIT 5";
        try (Connection database = Databases.open(Databases.Settings.reading(List.of(output)));
                Statement statement = database.createStatement();
                ResultSet rows = statement.executeQuery(query)) {
            say(INVOICE_LINE.formatted("entity", "invoice_no", "name", "lines", "net", "vat"));
            while (rows.next()) {
                say(INVOICE_LINE.formatted(
                        rows.getString(1),
                        rows.getString(2),
                        rows.getString(3),
                        rows.getString(4),
                        rows.getString(5),
                        rows.getString(6)));
            }
        }
    }

    private void say(String text) {
        (printer.json ? System.err : System.out).println(text);
    }
}
