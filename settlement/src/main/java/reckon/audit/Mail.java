package reckon.audit;

import java.io.BufferedOutputStream;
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
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import reckon.audit.Meeting.Awaited;

/**
 * Moves tables between shards: what the senders' SQL calls {@code x_out}, the receivers' calls {@code x}. Every shard
 * makes the same calls in the same order, and each call does this shard's part, if it has one.
 *
 * @param subject keeps these tables apart from others of the same meeting
 */
record Mail(Shard shard, Meeting meeting, String subject, Database database) {
    /** Runs a script on the members of a group. */
    void run(Group group, String script) throws IOException {
        if (group.has(shard)) {
            database.run(script);
        }
    }

    /** Every receiver gets all rows, by one request for each sender. So one of the two groups should be one shard. */
    void copy(Group senders, Group receivers, String... tables) throws IOException, SQLException {
        send(senders, tables);
        receive(senders, receivers, tables);
    }

    /** The tables travel in one object, which has the name of the first. */
    void send(Group senders, String... tables) throws IOException, SQLException {
        if (!senders.has(shard) || hasSent(tables[0])) {
            return;
        }
        Path whole = database.file("outgoing");
        Path piece = database.file("part");
        try (ZipOutputStream out = new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(whole)))) {
            out.setLevel(Deflater.NO_COMPRESSION);
            for (String table : tables) {
                database.write("FROM " + table + "_out", piece);
                out.putNextEntry(new ZipEntry(table));
                Files.copy(piece, out);
                Files.delete(piece);
            }
        }
        upload(tables[0], whole);
    }

    boolean hasSent(String table) throws IOException {
        return meeting.hasSent(name(table, shard.index()));
    }

    void receive(Group senders, Group receivers, String... tables) throws IOException, SQLException {
        if (!receivers.has(shard)) {
            return;
        }
        var _ = Meeting.inParallel(senders.members(), sender -> {
            Path whole = meeting.awaitFile(
                    new Awaited(name(tables[0], sender), sender, receivers.size()), database.file("from-" + sender));
            try (ZipFile zip = new ZipFile(whole.toFile())) {
                for (String table : tables) {
                    Files.copy(zip.getInputStream(zip.getEntry(table)), incoming(table, sender));
                }
            }
            Files.delete(whole);
            return sender;
        });
        for (String table : tables) {
            declare(table, senders);
        }
    }

    /** Rows with one key go to one receiver. */
    void spread(String table, String key, Group senders, Group receivers) throws IOException, SQLException {
        scatter(table, key, senders, receivers);
        gather(table, senders, receivers);
    }

    /**
     * A sender writes one object, which holds a Parquet file for each receiver. The leader collects where those start,
     * so that a receiver polls one object and then asks each sender's once.
     */
    void scatter(String table, String key, Group senders, Group receivers) throws IOException, SQLException {
        String index = table + "-index";
        // An object whose bounds are known must not be written again.
        if (senders.has(shard) && !hasSent(index)) {
            meeting.put(name(index, shard.index()), sendParts(table, key, receivers.size()));
        }
        if (shard.leads()) {
            List<String> bounds = Meeting.inParallel(
                    senders.members(), sender -> meeting.awaitText(new Awaited(name(index, sender), sender, 1)));
            meeting.put(name(table + "-bounds", shard.index()), String.join("\n", bounds));
            database.log("all have sent " + table);
        }
    }

    void gather(String table, Group senders, Group receivers) throws IOException, SQLException {
        if (!receivers.has(shard)) {
            return;
        }
        int leader = Group.LEADER.first();
        List<String> bounds = meeting.awaitText(new Awaited(name(table + "-bounds", leader), leader, receivers.size()))
                .lines()
                .toList();
        int part = shard.index() - receivers.first();
        // In one order, all receivers would crowd on the machines that hold one object.
        List<Integer> order = new ArrayList<>(senders.members());
        Collections.shuffle(order);
        var _ = Meeting.inParallel(order, sender -> {
            List<String> ends = List.of(bounds.get(sender - senders.first()).split(" "));
            long start = Long.parseLong(ends.get(part));
            long bytes = Long.parseLong(ends.get(part + 1)) - start;
            meeting.store().fetch(meeting.address(name(table, sender)), start, bytes, incoming(table, sender));
            return sender;
        });
        declare(table, senders);
    }

    /** On the leader, at the end: until then a receiver may be started again. */
    void discard(String table, Group senders) {
        var _ = Meeting.inParallel(senders.members(), sender -> {
            meeting.store().delete(meeting.address(name(table, sender)));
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
        meeting.store().put(file, meeting.address(name(table, shard.index())));
        Files.delete(file);
    }

    private String name(String table, int sender) {
        return subject + "/" + table + "/" + sender;
    }

    private Path incoming(String table, int sender) {
        return database.file(table + "-" + sender + ".parquet");
    }

    private void declare(String table, Group senders) throws SQLException {
        List<Path> files = senders.members().stream()
                .map(sender -> incoming(table, sender))
                .toList();
        database.execute("CREATE VIEW " + table + " AS " + Database.reading(files));
        database.log("received " + table);
    }
}
