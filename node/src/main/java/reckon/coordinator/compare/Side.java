package reckon.coordinator.compare;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reckon.input.pin.PublishedFile;
import reckon.input.published.PublishedColumns;
import reckon.ledger.Run;
import reckon.plan.Comparisons;
import reckon.plan.Type;
import reckon.plan.night.Drawing;
import reckon.sql.database.Types;

/**
 * One table of one of the runs that are compared. Like SQL, its maps ignore the case of the letters A to Z.
 *
 * @param path under {@code published/}
 */
record Side(String name, String path, long rows, SequencedMap<String, Field> fields) {
    private static final Pattern CAPITAL = Pattern.compile("[A-Z]");

    /** @param drawing how it follows from drawn values and the rest of its row, if it does */
    record Field(String name, Type type, @Nullable Drawing drawing) {
        boolean isDrawnLike(Field other) {
            return drawing != null && other.drawing != null && drawing.digest().equals(other.drawing.digest());
        }

        boolean mayLackDraws() {
            return drawing != null && drawing.mayLack();
        }
    }

    /** @param drawn as in {@link reckon.plan.night.RunAccount} */
    static SortedMap<String, Side> allOf(
            Run run,
            List<List<PublishedFile>> tables,
            Map<String, SortedMap<String, String>> drawn,
            PublishedColumns columns) {
        SortedMap<String, Side> sides = new TreeMap<>();
        for (List<PublishedFile> files : tables) {
            String table = files.getFirst().written().table();
            Type row = columns.of(files.getFirst());
            SequencedMap<String, Field> fields = new LinkedHashMap<>();
            for (String name : Types.fieldNames(row)) {
                fields.put(
                        keyOf(name),
                        new Field(
                                name,
                                row.children().get(fields.size()),
                                Optional.ofNullable(drawn.get(table))
                                        .map(texts -> texts.get(name))
                                        .flatMap(Drawing::parse)
                                        .orElse(null)));
            }
            long rows = files.stream().mapToLong(file -> file.written().rows()).sum();
            sides.put(
                    keyOf(table), new Side(table, new Comparisons.Table(run.id(), sides.size()).path(), rows, fields));
        }
        return sides;
    }

    static String keyOf(String name) {
        return CAPITAL.matcher(name).replaceAll(letter -> letter.group().toLowerCase(Locale.ROOT));
    }

    /** @param text a column, with or without its table and a dot */
    boolean names(String text, Field field) {
        return List.of(keyOf(field.name), keyOf(name + "." + field.name)).contains(keyOf(text));
    }
}
