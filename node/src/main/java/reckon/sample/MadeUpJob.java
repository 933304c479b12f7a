package reckon.sample;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.apache.commons.io.IOUtils;
import reckon.sql.Sql;
import reckon.sql.database.Databases;

/** A pipeline of many steps and its input, on which idle nodes warm up. */
public final class MadeUpJob {
    /** The names of the largest source's files start with this. */
    public static final String LARGEST = "items";

    private MadeUpJob() {}

    public static String sql() {
        return resource("made-up.sql");
    }

    /** @param variant from 0 to 2; each has other numbers of distinct values */
    public static void write(Path input, int variant, int rows, int rowGroups) throws IOException {
        Files.createDirectories(input);
        String script = resource("made-up-input.sql")
                .replace("$variant", "" + variant)
                .replace("$rows", "" + rows)
                .replace("$group", "" + rows / rowGroups);
        for (String table : List.of(LARGEST, "owners", "cells")) {
            script = script.replace(
                    "$" + table, Sql.literal(input.resolve(table + ".parquet").toString()));
        }
        try (Connection database = Databases.open(Databases.Settings.reading(List.of(input)))) {
            Databases.execute(database, script);
        } catch (SQLException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private static String resource(String name) {
        try {
            return IOUtils.resourceToString("/reckon/sample/" + name, StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
