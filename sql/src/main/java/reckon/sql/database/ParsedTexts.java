package reckon.sql.database;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * What DuckDB's parser has lately made of queries, which depends on nothing but their text. Many tenants, and every night,
 * send the same. Safe for any thread.
 */
final class ParsedTexts {
    private static final long MOST_CHARACTERS = 4 << 20;

    private final SequencedMap<String, String> trees = new LinkedHashMap<>(16, 0.75f, true);
    private long characters;

    synchronized @Nullable String of(String query) {
        return trees.get(query);
    }

    synchronized void keep(String query, String tree) {
        long size = (long) query.length() + tree.length();
        if (size < MOST_CHARACTERS / 16 && trees.putIfAbsent(query, tree) == null) {
            characters += size;
        }
        while (characters > MOST_CHARACTERS) {
            var oldest = trees.pollFirstEntry();
            characters -= (long) oldest.getKey().length() + oldest.getValue().length();
        }
    }
}
