package reckon.input.format;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import reckon.input.text.Guess;
import reckon.plan.ReckonException;
import reckon.plan.Type;
import reckon.sql.Sql;

/**
 * The columns of some files, in their order there, and how those files are read.
 */
public record Layout(List<Field> fields, Dialect dialect) {
    private static final int MAX_NAMED = 30;

    /**
     * @param votes how many of the files that were looked at had values of this type; with 0 the type means nothing
     * @param bytes an estimate over all of these files
     * @param unit of a duration in Parquet
     * @param guess for an undeclared column of text whose type is in doubt
     * @param ids in a table's file, its field id, and until the table has renamed it also those within it
     */
    public record Field(
            String name,
            Type type,
            int votes,
            long bytes,
            @Nullable String unit,
            @Nullable Guess guess,
            List<Integer> ids) {
        public Field(String name, Type type, int votes, long bytes, @Nullable String unit, @Nullable Guess guess) {
            this(name, type, votes, bytes, unit, guess, List.of());
        }

        public Field(String name, Type type) {
            this(name, type, 0, 0, null, null);
        }

        public Field withCounts(int otherVotes, long otherBytes) {
            return new Field(name, type, otherVotes, otherBytes, unit, guess, ids);
        }

        public Field as(String otherName, Type otherType, List<Integer> otherIds) {
            return new Field(otherName, otherType, votes, bytes, unit, guess, otherIds);
        }
    }

    /** As in DuckDB, names match whatever their case. */
    public static String keyOf(String name) {
        return name.toLowerCase(Locale.ROOT);
    }

    /** DuckDB ignores the case only of ASCII letters, so it leaves such a pair as it is, and one would hide the other. */
    public static void checkDistinct(Collection<String> names, String path) {
        Map<String, String> byKey = new HashMap<>();
        for (String name : names) {
            String other = byKey.put(keyOf(name), name);
            if (other != null) {
                throw new ReckonException(
                        ReckonException.Kind.DATA,
                        path + " has the columns " + Sql.identifier(other) + " and " + Sql.identifier(name)
                                + ", whose names differ only in case. Rename one.");
            }
        }
    }

    /** The position of a column, or -1. */
    public int positionOf(String name) {
        String key = keyOf(name);
        for (int position = 0; position < fields.size(); position++) {
            if (keyOf(fields.get(position).name()).equals(key)) {
                return position;
            }
        }
        return -1;
    }

    /** For messages. */
    public String names() {
        return Sql.commas(fields.subList(0, Math.min(fields.size(), MAX_NAMED)), field -> Sql.identifier(field.name()))
                + (fields.size() > MAX_NAMED ? " and more" : "");
    }

    public Layout withFields(UnaryOperator<Field> change) {
        return new Layout(fields.stream().map(change).toList(), dialect);
    }
}
