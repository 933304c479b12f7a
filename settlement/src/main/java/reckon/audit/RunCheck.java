package reckon.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reckon.audit.Group.LEADER;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import reckon.plan.ReckonException;
import reckon.plan.published.Receipt;
import reckon.sql.Sql;

/**
 * Compares runs with the stored {@link Expectation}. Each shard reads some of a run's files, and the leader adds up.
 *
 * @param runs by the names that all shards were given; each is looked up only once its failure can be told to the others
 */
public record RunCheck(SequencedMap<String, Supplier<AuditedRun>> runs) {
    /** Only the leader has verdicts, which it hands over as they are reached. */
    public void perform(Shard shard, BiConsumer<AuditedRun, Verdict> verdicts) throws IOException {
        UUID names = UUID.nameUUIDFromBytes(String.join("\n", runs.keySet()).getBytes(UTF_8));
        var _ = Meeting.attend(shard, "check-" + names, meeting -> {
            for (AuditedRun run : runs.values().stream().map(Supplier::get).toList()) {
                check(run, shard, meeting).ifPresent(verdict -> verdicts.accept(run, verdict));
            }
            if (shard.leads()) {
                meeting.finish();
            }
            return shard;
        });
    }

    private static Optional<Verdict> check(AuditedRun run, Shard shard, Meeting meeting) throws IOException {
        try (Database database = new Database(shard, List.of())) {
            Mail mail = new Mail(shard, meeting, run.id(), database);
            if (shard.leads()) {
                loadExpectation(shard, meeting.store(), database);
            } else if (mail.hasSent("facts_found")) {
                return Optional.empty();
            }
            load(run, shard, database);
            return judge(run, mail);
        } catch (SQLException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private static void loadExpectation(Shard shard, Store store, Database database) throws IOException, SQLException {
        Path file = database.file("expected");
        if (!store.fetch(shard.expectationAddress(), file)) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    shard.expectationAddress() + " is missing. Run `reckon audit expect` first.");
        }
        database.execute("CREATE VIEW expected AS " + Database.reading(List.of(file)));
    }

    private static void load(AuditedRun run, Shard shard, Database database) throws IOException, SQLException {
        List<AuditedRun.File> files = run.filesOf(shard);
        database.run("check/tables");
        for (Map.Entry<String, Receipt.Numbers> series : run.drawn().entrySet()) {
            Receipt.Numbers numbers = series.getValue();
            database.execute("INSERT INTO drawn VALUES (" + Sql.literal(series.getKey()) + ", " + numbers.first() + ", "
                    + numbers.last() + ")");
        }
        List<Path> copies =
                Meeting.inParallel(IntStream.range(0, files.size()).boxed().toList(), index -> {
                    String address = files.get(index).address();
                    Path copy = database.file("published-" + index + ".parquet");
                    if (!Store.at(address, shard.patience()).fetch(address, copy)) {
                        throw new ReckonException(
                                ReckonException.Kind.DATA, "the run's file " + address + " is missing");
                    }
                    return copy;
                });
        database.log("fetched " + files.size() + " files");
        for (int index = 0; index < files.size(); index++) {
            insert(files.get(index), copies.get(index), database);
        }
    }

    private static void insert(AuditedRun.File file, Path copy, Database database) {
        try {
            String table = "run." + Sql.identifier(file.table());
            String rows = Database.reading(List.of(copy));
            // Inserting would quietly round or convert a column of another type.
            List<List<String>> found = database.rows("SELECT column_name, column_type FROM (DESCRIBE " + rows + ")");
            List<List<String>> wanted = database.rows("SELECT column_name, column_type FROM (DESCRIBE " + table + ")");
            if (!found.equals(wanted)) {
                throw new ReckonException(
                        ReckonException.Kind.DATA, file.address() + " has the columns " + found + ", not " + wanted);
            }
            database.execute("INSERT INTO " + table + " " + rows);
        } catch (SQLException e) {
            throw new ReckonException(
                    ReckonException.Kind.DATA, "Cannot load " + file.address() + ": " + e.getMessage(), e);
        }
    }

    private static Optional<Verdict> judge(AuditedRun run, Mail mail) throws IOException, SQLException {
        Group all = new Group(0, mail.shard().count());
        mail.run(all, "check/measure");
        mail.copy(all, LEADER, "facts_found", "seams", "series_parts");
        if (!mail.shard().leads()) {
            return Optional.empty();
        }
        mail.run(LEADER, "check/judge");
        return Optional.of(Verdict.of(
                run.name(),
                mail.database().rows("FROM findings ORDER BY subject, measure DESC").stream()
                        .map(row -> new Verdict.Finding(row.get(0), row.get(1), row.get(2), row.get(3)))
                        .toList()));
    }
}
