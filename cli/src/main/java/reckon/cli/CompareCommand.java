package reckon.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.apache.commons.io.FileUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import reckon.local.TemporaryCluster;
import reckon.plan.ReckonException;
import reckon.s3.S3Address;
import reckon.s3.S3Store;
import reckon.sql.reference.OutputComparison;
import reckon.warehouse.Warehouse;

@Command(
        name = "compare",
        description = "Checks that two sets of outputs have the same tables, columns, types and rows.")
final class CompareCommand implements Callable<Integer> {
    @Parameters(
            index = "0",
            paramLabel = "EXPECTED",
            description = "A folder with one subfolder for each table, or a run at s3://bucket/warehouse/KEY.")
    String expected;

    @Parameters(index = "1", paramLabel = "ACTUAL", description = "Another such folder or run.")
    String actual;

    @Mixin
    Printer printer;

    @Override
    public Integer call() throws IOException {
        Path copies = Files.createTempDirectory(TemporaryCluster.usualParent(), "reckon-");
        try {
            OutputComparison comparison = OutputComparison.of(
                    folderOf(expected, copies.resolve("expected")), folderOf(actual, copies.resolve("actual")));
            printer.print(comparison, comparison::toString);
            return comparison.isIdentical() ? Main.DONE : Main.FAILED;
        } finally {
            FileUtils.deleteQuietly(copies.toFile());
        }
    }

    /** A run on S3 is downloaded. */
    private static Path folderOf(String place, Path copy) throws IOException {
        if (!S3Address.matches(place)) {
            return Path.of(place);
        }
        Warehouse.Published run = find(place)
                .orElseThrow(() -> new ReckonException(
                        ReckonException.Kind.USAGE,
                        place + " is no published run. Give the `output` that `run` prints."));
        List<String> paths = run.paths();
        for (int i = 0; i < paths.size(); i++) {
            Path file = copy.resolve(paths.get(i).split("/", 2)[1]);
            Files.createDirectories(file.getParent());
            S3Address object = S3Address.parse(run.files().get(i).location());
            if (!S3Store.shared().download(object, file)) {
                throw new ReckonException(ReckonException.Kind.DATA, "The published file " + object + " is missing.");
            }
        }
        return Files.createDirectories(copy);
    }

    /** @param place the run's manifest, or the prefix that holds it */
    private static Optional<Warehouse.Published> find(String place) {
        String run = place.replaceAll("/(_run\\.json)?$", "");
        Warehouse warehouse = Warehouse.open(run.replaceAll("/[^/]*$", ""));
        return warehouse.receipts().stream()
                .filter(receipt -> warehouse.locationOf(receipt.key()).startsWith(run + "/"))
                .findFirst()
                .flatMap(receipt -> warehouse.find(receipt.key()));
    }
}
