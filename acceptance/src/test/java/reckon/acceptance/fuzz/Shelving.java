package reckon.acceptance.fuzz;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.input.stored.StoredFiles;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Source;
import reckon.planner.driver.Rewriter;
import reckon.sql.Sql;
import reckon.sql.database.Databases;
import reckon.task.Preparation;
import reckon.work.MemoryShelves;
import reckon.work.Scope;
import reckon.work.Shelf;

/** One shelf for all pipelines of an engine, so that each meets what the others have stored of earlier versions of the files. */
final class Shelving {
    private final MemoryShelves store = new MemoryShelves();
    final Shelf shelf = store.shelf(Scope.of("", Engine.TIME_ZONE));

    /** Prepares most files, damages some of what is stored, and tells the tasks where to look. */
    Pipeline prepared(Pipeline bound, Path input, Path scratch, Dice dice) {
        Pipeline pipeline = Rewriter.withStableScans(bound);
        for (Source source : Lists.filter(pipeline.sources(), any -> any.stable() != null)) {
            List<Integer> files = IntStream.range(0, source.files().size())
                    .filter(_ -> dice.percent(70))
                    .boxed()
                    .toList();
            var _ = Preparation.store(shelf, input.toString(), source, files, Map.of(), scratch, 1 << 28, () -> false);
        }
        Pipeline hinted = pipeline.withSources(Lists.map(
                pipeline.sources(),
                source -> source.withHints(
                        StoredFiles.find(shelf, input.toString(), source).hints())));
        store.objects()
                .values()
                .forEach(bytes -> bytes[dice.below(bytes.length)] ^= (byte) (dice.below(200) == 0 ? 1 : 0));
        return hinted;
    }

    /** Takes some rows out of one file, or delivers some of them again, or withdraws it. Rows with one key still do not differ. */
    static void changeAFile(Path input, Connection database, Dice dice) throws IOException, SQLException {
        String table = "t" + dice.below(5);
        List<Path> files;
        try (Stream<Path> listing = Files.list(input.resolve(table))) {
            files = listing.sorted().toList();
        }
        Path file = dice.pick(files);
        if (files.size() > 2 && dice.percent(25)) {
            Files.delete(file);
            return;
        }
        Path draft = input.resolve("draft");
        Databases.execute(
                database,
                "COPY (FROM read_parquet(%s) WHERE hash(%sid + %d) %% 8 > 0) TO %s (FORMAT parquet)"
                        .formatted(
                                Sql.literal(file.toString()), table, dice.below(1000), Sql.literal(draft.toString())));
        Path target = files.size() < 5 && dice.percent(30)
                ? file.resolveSibling("late-" + dice.below(1000) + ".parquet")
                : file;
        Files.move(draft, target, StandardCopyOption.REPLACE_EXISTING);
    }
}
