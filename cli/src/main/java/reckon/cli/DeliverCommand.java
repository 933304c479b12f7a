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
import reckon.plan.Lists;
import reckon.plan.Plural;
import reckon.plan.ReckonException;
import reckon.plan.index.Claims;
import reckon.s3.S3Store;
import reckon.transfer.Progress;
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

    @Option(
            names = "--allow-stale",
            description = "Also deliver tables that were computed from a run which has since been replaced.")
    boolean allowStale;

    @Override
    public Integer call() throws IOException {
        Target target = target();
        Target.Receipt receipt;
        try (ProgressDisplay progress = new ProgressDisplay()) {
            progress.show(0, "checking the run");
            PublishedRun run = cluster.with(ClusterOptions.PATIENCE, this::standingRun);
            try (Parcel parcel = new Parcel(run, tables, S3Store::shared, shownOn(progress))) {
                receipt = target.take(parcel);
            }
        }
        print(target, receipt);
        return Main.DONE;
    }

    private static Progress shownOn(ProgressDisplay display) {
        return new Progress() {
            @Override
            public void at(double done, String step) {
                display.show(done, step);
            }

            @Override
            public void tell(String news) {
                display.close();
                Printer.printError(news);
            }
        };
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
        JsonNode handover = output.path("handover");
        refuseIf(handover.isMissingNode(), "the cluster's release is older than this command's");
        refuseIf(handover.hasNonNull("refusal"), handover.path("refusal").asString(""));
        List<PublishedRun.Version> earlier = handover.path("earlier")
                .valueStream()
                .map(version -> new PublishedRun.Version(
                        version.path("key").asString(),
                        version.path("run_id").asString(),
                        Lists.filter(textsOf(version.path("tables")), table -> !Claims.isTable(table))))
                .toList();
        List<PublishedRun.File> files = output.path("files")
                .valueStream()
                .map(file -> new PublishedRun.File(
                        file.path("table").asString(),
                        file.path("location").asString(),
                        file.path("rows").asLong(),
                        file.hasNonNull("crc32c") ? file.path("crc32c").asInt() : null))
                .filter(file -> !Claims.isTable(file.table()))
                .toList();
        PublishedRun run = new PublishedRun(key, handover.path("run_id").asString(), earlier, files);
        List<String> stale = Lists.filter(run.choose(tables), textsOf(handover.path("stale"))::contains);
        refuseIf(
                !allowStale && !stale.isEmpty(),
                ("Run '%s' has stale tables, which were computed from a run that has since been replaced: %s. If they are right as"
                                + " they are, give --allow-stale. Otherwise run it again with a new key and --replaces, and deliver that.")
                        .formatted(key, String.join(", ", stale)));
        return run;
    }

    private static List<String> textsOf(JsonNode list) {
        return list.valueStream().map(JsonNode::asString).toList();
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
