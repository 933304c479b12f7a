package reckon.cli;

import static reckon.plan.ReckonException.Kind.DATA;
import static reckon.plan.ReckonException.Kind.USAGE;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import reckon.client.Client;
import reckon.plan.Plural;
import reckon.plan.ReckonException;
import reckon.plan.index.Claims;
import reckon.s3.S3Store;
import reckon.transfer.deliver.CsvTarget;
import reckon.transfer.deliver.OldRows;
import reckon.transfer.deliver.Parcel;
import reckon.transfer.deliver.PostgresTarget;
import reckon.transfer.deliver.PublishedRun;
import reckon.transfer.deliver.Target;
import reckon.transfer.lake.LakeTarget;
import reckon.transfer.place.Place;
import reckon.transfer.postgres.PostgresUrl;
import tools.jackson.databind.JsonNode;

@Command(
        name = "deliver",
        description =
                "Hands a published run to PostgreSQL, a lake or a folder of CSV, once however often it is repeated.",
        sortOptions = false)
final class DeliverCommand extends KeyCommand {
    @Option(
            names = "--to",
            required = true,
            paramLabel = "TARGET",
            description =
                    "postgresql://USER@HOST:PORT/DATABASE, iceberg://CATALOG/NAMESPACE, or a new folder or s3:// prefix for this run's CSV files.")
    String to;

    @Option(names = "--table", paramLabel = "NAME", description = "Only these, in this order. Repeatable.")
    List<String> tables = new ArrayList<>();

    @Option(
            names = "--schema",
            paramLabel = "NAME",
            description = "PostgreSQL: where the tables are. Default: the search path.")
    @Nullable
    String schema;

    @Option(
            names = "--old-rows",
            paramLabel = "keep|delete",
            description = "PostgreSQL and Iceberg: what becomes of the rows of the run that this one replaces.")
    @Nullable
    OldRows oldRows;

    @Option(names = "--split-by", paramLabel = "COLUMN", description = "CSV: one file for each value of this column.")
    @Nullable
    String splitBy;

    @Option(
            names = "--formulas",
            paramLabel = "keep|escape",
            description = "CSV: what becomes of a text that a spreadsheet would compute.")
    CsvTarget.@Nullable Formulas formulas;

    @Override
    public Integer call() throws IOException {
        Target target = target();
        Target.Receipt receipt;
        try (ProgressDisplay progress = new ProgressDisplay()) {
            progress.show(0, "checking the run");
            PublishedRun run = cluster.with(ClusterOptions.PATIENCE, this::standingRun);
            try (Parcel parcel = new Parcel(run, tables, S3Store::shared, progress::show)) {
                receipt = target.take(parcel);
            }
        }
        print(target, receipt);
        return Main.DONE;
    }

    private Target target() throws IOException {
        boolean isCsv = !PostgresUrl.matches(to) && !LakeTarget.matches(to);
        refuseIf(!isCsv && (splitBy != null || formulas != null), "--split-by and --formulas are for CSV files");
        if (PostgresUrl.matches(to)) {
            return new PostgresTarget(new PostgresUrl(to, System.getenv()), schema, oldRows);
        }
        refuseIf(schema != null, "--schema is for PostgreSQL");
        if (!isCsv) {
            return new LakeTarget(to, System.getenv(), S3Store::shared, oldRows);
        }
        refuseIf(
                to.contains("://") && !to.startsWith("s3://"),
                "--to takes postgresql://USER@HOST:PORT/DATABASE, iceberg://CATALOG/NAMESPACE, a folder or an s3:// prefix");
        refuseIf(
                oldRows == OldRows.DELETE,
                "a folder has one run and is never changed, so it has no old rows to delete");
        return new CsvTarget(Place.at(to, S3Store::shared), splitBy, formulas);
    }

    /** The cluster checks every byte before it names the files. */
    private PublishedRun standingRun(Client client) {
        JsonNode output = client.poll(Client.runPath(key) + "/output")
                .orElseThrow(() -> new ReckonException(DATA, "no run is published under the key " + key));
        JsonNode run = status(client, key);
        refuseIf(
                run.path("trial").asBoolean(false),
                "Run '%s' is a trial, whose numbers are not real. Run it without --dry-run.".formatted(key));
        refuseIf(
                run.hasNonNull("replaced_by"),
                "Run '%s' has been replaced. Deliver '%s'."
                        .formatted(key, run.path("replaced_by").asString("")));
        refuseIf(!output.has("files"), "the cluster's release is older than this command's");
        List<String> replaces = new ArrayList<>();
        for (JsonNode later = run; later.hasNonNull("replaces"); later = status(client, replaces.getLast())) {
            replaces.add(later.path("replaces").asString());
        }
        List<PublishedRun.File> files = output.path("files")
                .valueStream()
                .map(file -> new PublishedRun.File(
                        file.path("table").asString(),
                        file.path("location").asString(),
                        file.path("rows").asLong(),
                        file.hasNonNull("crc32c") ? file.path("crc32c").asInt() : null))
                .filter(file -> !Claims.isTable(file.table()))
                .toList();
        return new PublishedRun(key, run.path("run_id").asString(), replaces, files);
    }

    private static JsonNode status(Client client, String key) {
        return client.get(Client.runPath(key))
                .orElseThrow(() -> new ReckonException(DATA, "no run has the key " + key));
    }

    private static void refuseIf(boolean wrong, String message) {
        if (wrong) {
            throw new ReckonException(USAGE, message);
        }
    }

    private void print(Target target, Target.Receipt receipt) {
        Map<String, Object> result = new LinkedHashMap<>();
        result.put("key", key);
        result.put("state", "delivered");
        result.put("to", target.toString());
        result.put("tables", receipt.tables());
        result.put("repeated", receipt.repeated());
        result.put("notes", receipt.notes());
        List<String> lines = new ArrayList<>(receipt.notes());
        lines.add("Run %s %s to %s:"
                .formatted(key, receipt.repeated() ? "was already delivered" : "is delivered", target));
        receipt.tables().forEach((table, rows) -> lines.add("  " + table + ": " + Plural.of(rows, "row")));
        printer.print(result, () -> Shown.eachOnALine(lines));
    }
}
