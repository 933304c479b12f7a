package reckon.audit;

import static reckon.audit.Group.LEADER;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.example.Night;
import reckon.example.NightWriter;
import reckon.plan.ReckonException;
import reckon.sql.Sql;

/**
 * Works out from a night's input what its settlement must be, and leaves those facts on the store. Events move once, to
 * the reducer of their shipment. After that only sums move: by way of each customer's owner to the leader, and back.
 *
 * @param input where this shard has at least the files of which it is the first holder. Without it, the
 *     shard takes their rows from the generator's SQL.
 * @param hard whether the key of step [1] lacks event_type
 * @param mostReducers the store gets one request for each shard and reducer
 */
public record Expectation(Night night, @Nullable Path input, boolean hard, int mostReducers) {
    private static final int REDUCERS_PER_OWNER = 4;

    /** The leader returns when the facts are stored, and the others when their part is done. */
    public void compute(Shard shard) throws IOException {
        List<Night.File> files = night.files();
        if (files.stream().filter(Night.File::holdsEvents).count() < shard.count()) {
            throw new ReckonException(ReckonException.Kind.USAGE, "the night has fewer files than there are shards");
        }
        String purpose = "expect-%d-%d-%s-%s-%d-reducers"
                .formatted(night.events(), night.seed(), night.day(), hard ? "hard" : "usual", mostReducers);
        var _ = Meeting.attend(shard, purpose, meeting -> {
            try (Database database = new Database(shard, input == null ? List.of() : List.of(input.toRealPath()))) {
                database.set("day", Sql.literal(night.day().toString()));
                database.set("hard", Boolean.toString(hard));
                settle(new Mail(shard, meeting, "night", database), files);
            } catch (SQLException e) {
                throw new IOException(e.getMessage(), e);
            }
            return shard;
        });
    }

    private void settle(Mail mail, List<Night.File> files) throws IOException, SQLException {
        List<String> names = files.stream().map(Night.File::name).toList();
        Group customersHolder = holderOf(names.indexOf("customers/customers"), mail.shard());
        Group ratesHolder = holderOf(names.indexOf("rates/rates"), mail.shard());
        int shards = mail.shard().count();
        int reducerCount = Math.min(shards, mostReducers);
        Group all = new Group(0, shards);
        Group reducers = new Group(shards - reducerCount, reducerCount);
        Group owners = new Group(0, Math.ceilDiv(reducerCount, REDUCERS_PER_OWNER));

        declareInput(mail, "events", files);
        mail.run(all, "expect/scan");
        if (hard) {
            mail.copy(all, LEADER, "own_legs");
            mail.run(LEADER, "expect/legs");
            mail.copy(LEADER, all, "legs");
            mail.run(all, "expect/rivals");
        }
        mail.scatter("events", "shipment_id", all, reducers);
        // Everybody waits for the slowest scan, so its shard does this while the reducers fetch.
        declareInput(mail, "customers", files);
        mail.run(customersHolder, "expect/customers");
        mail.send(customersHolder, "holds");
        mail.send(customersHolder, "customers");
        declareInput(mail, "rates", files);
        mail.run(ratesHolder, "expect/rates");
        mail.send(ratesHolder, "rates");
        mail.gather("events", all, reducers);
        mail.receive(customersHolder, reducers, "holds");
        mail.receive(ratesHolder, reducers, "rates");
        mail.receive(customersHolder, LEADER, "customers");

        mail.run(reducers, "expect/resolve");
        mail.copy(reducers, LEADER, "carrier_parts", "depot_parts");
        mail.spread("weight_parts", "customer_id", reducers, owners);
        mail.run(owners, "expect/weights");
        mail.copy(owners, LEADER, "weights");
        mail.run(LEADER, "expect/terms");
        mail.copy(LEADER, reducers, "carrier_ranks", "terms");

        mail.run(reducers, "expect/charges");
        mail.copy(reducers, LEADER, "line_facts", "freight_parts");
        mail.spread("total_parts", "customer_id", reducers, owners);
        mail.run(owners, "expect/totals");
        mail.copy(owners, LEADER, "totals");
        mail.run(LEADER, "expect/documents");
        if (mail.shard().leads()) {
            Path facts = mail.database().file("expected");
            mail.database().write("FROM expected_out", facts);
            mail.meeting().store().put(facts, mail.shard().expectationAddress());
            mail.meeting().finish();
            mail.discard("events", all);
            mail.discard("weight_parts", reducers);
            mail.discard("total_parts", reducers);
        }
    }

    private void declareInput(Mail mail, String table, List<Night.File> files) throws IOException, SQLException {
        List<Night.File> own = IntStream.range(0, files.size())
                .filter(file -> holderOf(file, mail.shard()).has(mail.shard()))
                .mapToObj(files::get)
                .filter(file -> file.name().startsWith(table + "/"))
                .toList();
        if (!own.isEmpty()) {
            mail.database().execute("CREATE VIEW input_" + table + " AS " + rowsOf(own));
        }
    }

    private String rowsOf(List<Night.File> files) throws IOException {
        if (input == null) {
            return generated(files);
        }
        List<Path> paths = new ArrayList<>();
        for (Night.File file : files) {
            Path path = input.toRealPath().resolve(file.name() + ".parquet");
            if (!Files.exists(path)) {
                throw new ReckonException(
                        ReckonException.Kind.USAGE,
                        path + " is missing. Give the --events and --share with which the night was generated.");
            }
            paths.add(path);
        }
        return Database.reading(paths);
    }

    /** In halves, since DuckDB bounds how deeply a query nests. */
    private static String generated(List<Night.File> files) {
        int half = files.size() / 2;
        return half == 0
                ? files.getFirst().query()
                : "(%s) UNION ALL (%s)"
                        .formatted(generated(files.subList(0, half)), generated(files.subList(half, files.size())));
    }

    private static Group holderOf(int file, Shard shard) {
        return Group.only(NightWriter.Share.firstHolder(file, shard.count()));
    }
}
