package reckon.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import reckon.plan.Plural;
import reckon.s3.S3Store;
import reckon.transfer.extract.Extract;
import reckon.transfer.place.Contents;
import reckon.transfer.place.Place;
import reckon.transfer.postgres.PostgresUrl;

@Command(
        name = "extract",
        description = "Copies one snapshot of PostgreSQL tables to Parquet, and prints a list for --expect.",
        sortOptions = false)
final class ExtractCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "URL",
            description = "postgresql://USER@HOST:PORT/DATABASE. The password comes from PGPASSWORD or ~/.pgpass.")
    String url;

    @Option(
            names = "--table",
            required = true,
            arity = "1..*",
            paramLabel = "NAME",
            description = "A table or view. Repeatable.")
    List<String> tables = new ArrayList<>();

    @Option(
            names = "--out",
            required = true,
            paramLabel = "DIR|s3://...",
            description = "A new place. If it has this extract already, that is kept.")
    String out;

    @Option(
            names = "--type",
            paramLabel = "TABLE.COLUMN=TYPE",
            description = "DECIMAL(p,s) or text, for a column that has no exact type. Repeatable.")
    Map<String, String> types = new LinkedHashMap<>();

    @Option(
            names = "--enable-row-security",
            description = "Copy the rows that row-level security shows this role. Otherwise such a table is refused.")
    boolean obeysPolicies;

    @Mixin
    Printer printer;

    @Override
    public Integer call() throws IOException {
        Extract extract = new Extract(new PostgresUrl(url, System.getenv()), tables, types, obeysPolicies);
        Place place = Place.at(out, S3Store::shared);
        Place.Filled filled;
        try (ProgressDisplay progress = new ProgressDisplay()) {
            filled = extract.into(place, progress::show);
        }
        Contents contents = filled.contents();
        long rows =
                contents.tables().values().stream().mapToLong(Long::longValue).sum();
        Printer.printError("%s %s %s of %s"
                .formatted(
                        place,
                        filled.repeated() ? "already has" : "now has",
                        Plural.of(rows, "row"),
                        Plural.of(contents.tables().size(), "table")));
        Map<String, Object> result = new LinkedHashMap<>();
        result.put("out", place.toString());
        result.put("list", place + "/" + Contents.LIST);
        result.put("tables", contents.tables());
        result.put("repeated", filled.repeated());
        printer.print(result, () -> contents.list().stripTrailing());
        return Main.DONE;
    }
}
