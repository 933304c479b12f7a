package reckon.audit;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;

/**
 * Moves tables between shards: what the senders' SQL calls {@code x_out}, the receivers' calls {@code x}. Every shard
 * makes the same calls in the same order, and each call does this shard's part, if it has one.
 */
record Mail(Shard shard, Meeting meeting, Database database) {
    /** Runs a script on the members of a group. */
    void run(Group group, String script) throws IOException {
        if (group.has(shard)) {
            database.run(script);
        }
    }

    /** Every receiver gets all rows. Receivers and senders together should be far fewer than shards squared. */
    void copy(String table, Group senders, Group receivers) throws IOException, SQLException {
        send(table, senders);
        receive(table, senders, receivers);
    }

    void send(String table, Group senders) throws IOException, SQLException {
        if (senders.has(shard)) {
            Path file = database.file("outgoing");
            database.write("FROM " + table + "_out", file);
            upload(table, file);
        }
    }

    void receive(String table, Group senders, Group receivers) throws IOException, SQLException {
        if (receivers.has(shard)) {
            declare(
                    table,
                    Meeting.inParallel(
                            senders.members(),
                            sender -> meeting.awaitFile(table + "/" + sender, incoming(table, sender))));
        }
    }

    /**
     * Rows with one key go to one receiver. A sender writes one object, which holds a Parquet file for each receiver.
     * The leader collects where those start, so that a receiver polls one object and then asks each sender's once.
     */
    void spread(String table, String key, Group senders, Group receivers) throws IOException, SQLException {
        String index = table + "/index";
        if (senders.has(shard)) {
            meeting.put(index + "-" + shard.index(), sendParts(table, key, receivers.size()));
        }
        if (shard.leads()) {
            meeting.put(
                    index,
                    String.join(
                            "\n",
                            Meeting.inParallel(senders.members(), sender -> meeting.awaitText(index + "-" + sender))));
            database.log("all have sent " + table);
        }
        if (receivers.has(shard)) {
            List<String> bounds = meeting.awaitText(index).lines().toList();
            int part = shard.index() - receivers.first();
            // In one order, all receivers would crowd on the machines that hold one object.
            List<Integer> order = new ArrayList<>(senders.members());
            Collections.shuffle(order);
            declare(table, Meeting.inParallel(order, sender -> {
                List<String> ends = List.of(bounds.get(sender - senders.first()).split(" "));
                long start = Long.parseLong(ends.get(part));
                long bytes = Long.parseLong(ends.get(part + 1)) - start;
                Path file = incoming(table, sender);
                meeting.store().fetch(meeting.address(table + "/" + sender), start, bytes, file);
                return file;
            }));
        }
    }

    /** On the leader, once every receiver is known to have its rows. */
    void discard(String table, Group senders) {
        var _ = Meeting.inParallel(senders.members(), sender -> {
            meeting.store().delete(meeting.address(table + "/" + sender));
            return sender;
        });
    }

    /** Returns the bounds of the parts. */
    private String sendParts(String table, String key, int parts) throws IOException, SQLException {
        // The order lets each part be read without the others, and makes the keys compress well.
        database.execute(
                "CREATE TABLE outgoing AS SELECT *, (hash(%s) %% %d)::INT AS part FROM %s_out ORDER BY part, %s"
                        .formatted(key, parts, table, key));
        Path whole = database.file("outgoing");
        Path piece = database.file("part");
        StringJoiner bounds = new StringJoiner(" ").add("0");
        long bytes = 0;
        try (OutputStream out = Files.newOutputStream(whole)) {
            for (int part = 0; part < parts; part++) {
                database.write("SELECT * EXCLUDE (part) FROM outgoing WHERE part = " + part, piece);
                bytes += Files.copy(piece, out);
                bounds.add(Long.toString(bytes));
                Files.delete(piece);
            }
        }
        database.execute("DROP TABLE outgoing");
        upload(table, whole);
        return bounds.toString();
    }

    private void upload(String table, Path file) throws IOException {
        database.log(String.format(Locale.ROOT, "sending %s, %.1f MB", table, Files.size(file) / 1e6));
        meeting.store().put(file, meeting.address(table + "/" + shard.index()));
        Files.delete(file);
    }

    private Path incoming(String table, int sender) {
        return database.file(table + "-" + sender + ".parquet");
    }

    private void declare(String table, List<Path> files) throws SQLException {
        database.execute("CREATE VIEW " + table + " AS " + Database.reading(files));
        database.log("received " + table);
    }
}
