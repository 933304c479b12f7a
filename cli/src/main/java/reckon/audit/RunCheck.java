package reckon.audit;

import static reckon.audit.Group.LEADER;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import reckon.plan.Receipt;
import reckon.plan.ReckonException;
import reckon.sql.Sql;

/** Compares a run with the stored {@link Expectation}. Each shard reads some of its files, and the leader adds up. */
public record RunCheck(AuditedRun run) {
    /** Only the leader has a verdict. */
    public Optional<Verdict> perform(Shard shard) throws IOException {
        return Meeting.attend(shard, "check-" + run.id(), meeting -> {
            try (Database database = new Database(shard, List.of())) {
                if (shard.leads()) {
                    loadExpectation(shard, meeting.store(), database);
                }
                load(run.filesOf(shard), database);
                return judge(new Mail(shard, meeting, database));
            } catch (SQLException e) {
                throw new IOException(e.getMessage(), e);
            }
        });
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

    private void load(List<AuditedRun.File> files, Database database) throws IOException, SQLException {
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
                    if (!Store.at(address).fetch(address, copy)) {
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

    private static Optional<Verdict> judge(Mail mail) throws IOException, SQLException {
        Group all = new Group(0, mail.shard().count());
        mail.run(all, "check/measure");
        for (String table : List.of("seams", "series_parts", "facts_found")) {
            mail.copy(table, all, LEADER);
        }
        if (!mail.shard().leads()) {
            return Optional.empty();
        }
        mail.run(LEADER, "check/judge");
        return Optional.of(Verdict.of(mail.database().rows("FROM findings ORDER BY subject, measure DESC").stream()
                .map(row -> new Verdict.Finding(row.get(0), row.get(1), row.get(2), row.get(3)))
                .toList()));
    }
}
