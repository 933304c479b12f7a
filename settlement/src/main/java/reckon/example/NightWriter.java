package reckon.example;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Properties;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import reckon.sql.Sql;

/** Writes a night, or one machine's share of it. */
public final class NightWriter {
    /** The format of the events. Customers and rates are always Parquet. */
    public enum Format {
        PARQUET,
        CSV
    }

    /** The files of one of several machines, when each file lies on {@code copies} of them. They are dealt into zones in turn. */
    public record Share(int machine, int machines, int copies, int zones) {
        public static final Share WHOLE = new Share(0, 1, 1, 1);

        /** The machine that holds a file however few copies there are. */
        public static int firstHolder(int file, int machines) {
            return file % machines;
        }

        /** A machine's files have their copies on many others, so that its loss is spread, and in as many zones as can be. */
        boolean holds(int file) {
            int first = firstHolder(file, machines);
            Set<Integer> holders = new HashSet<>(List.of(first));
            var random = new Random(file * 0x9E3779B97F4A7C15L);
            while (holders.size() < Math.min(copies, machines)) {
                int other = (first + random.nextInt(1, machines)) % machines;
                if (holders.size() >= zones || holders.stream().noneMatch(holder -> holder % zones == other % zones)) {
                    holders.add(other);
                }
            }
            return holders.contains(machine);
        }
    }

    public record Written(int files, int filesOfNight) {}

    private NightWriter() {}

    public static Written write(Night night, Path folder, Format format, Share share) throws IOException {
        return write(night, folder.toString(), format, share, Arrival.ALL);
    }

    /** @param place a folder, or an {@code s3://} address */
    public static Written write(Night night, String place, Format format, Share share, Arrival arrival)
            throws IOException {
        NightPlace target = NightPlace.at(place);
        Arrival.Changes mine = arrival.of(night, share::holds);
        var next = new ConcurrentLinkedQueue<>(mine.written());
        IntStream.range(0, Runtime.getRuntime().availableProcessors())
                .parallel()
                .forEach(_ -> drain(next, target, format));
        for (String name : mine.withdrawn()) {
            target.delete(pathOf(name, format));
        }
        return new Written(mine.written().size(), night.files().size());
    }

    private static String pathOf(String name, Format format) {
        return name + "." + format.name().toLowerCase(Locale.ROOT);
    }

    private static void drain(Queue<Night.File> files, NightPlace target, Format eventFormat) {
        Properties oneThread = new Properties();
        oneThread.setProperty("threads", "1");
        oneThread.setProperty("async_threads", "0");
        try (Connection database = DriverManager.getConnection("jdbc:duckdb:", oneThread);
                Statement statement = database.createStatement()) {
            for (Night.File file = files.poll(); file != null; file = files.poll()) {
                Format format = file.holdsEvents() ? eventFormat : Format.PARQUET;
                String query = file.query();
                target.write(
                        pathOf(file.name(), format),
                        path -> statement.execute("COPY (" + query + ") TO " + Sql.literal(path.toString())
                                + " (FORMAT " + format + ")"));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (SQLException e) {
            throw new UncheckedIOException(new IOException(e.getMessage(), e));
        }
    }
}
