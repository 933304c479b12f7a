package reckon.input.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reckon.plan.ReckonException.Kind.DATA;

import java.net.URLDecoder;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import reckon.input.text.Exact;
import reckon.input.text.Spelling;
import reckon.input.text.TextType;
import reckon.plan.ReckonException;
import reckon.plan.Type;
import reckon.sql.Sql;

/** What folders named {@code key=value} say of the files in them. */
public final class FolderKeys {
    private static final Pattern NO_ESCAPE = Pattern.compile("%(?!\\p{XDigit}{2})");
    /** As Hive and Spark, DuckDB and Trino write a NULL. */
    private static final Set<String> NULLS = Set.of("__HIVE_DEFAULT_PARTITION__", "NULL", "null");

    private FolderKeys() {}

    /** The keys of a path, each with its value as the folder spells it. */
    public static SortedMap<String, String> keysOf(String path) {
        SortedMap<String, String> values = new TreeMap<>();
        String[] names = path.indexOf('=') < 0 ? new String[0] : path.split("/");
        for (int i = 0; i < names.length - 1; i++) {
            int equals = names[i].indexOf('=');
            if (equals > 0 && equals == names[i].lastIndexOf('=') && !names[i].contains("?")) {
                // No folder can spell a slash, so a key that is given two values is told apart later, if it is read.
                values.merge(
                        names[i].substring(0, equals),
                        names[i].substring(equals + 1),
                        (outer, inner) -> outer.equals(inner) ? outer : outer + "/" + inner);
            }
        }
        return values;
    }

    /** SQL for a key's value, which converts as a CSV field of a declared type does. */
    public static String valueOf(String path, String key, String spelled, Type type) {
        if (NULLS.contains(spelled)) {
            return "CAST(NULL AS " + type.sql() + ")";
        }
        if (spelled.contains("/")) {
            throw new ReckonException(
                    DATA, path + " lies in folders that give " + key + " different values. Rename one of them.");
        }
        String text = decode(spelled);
        String refusal = path + " lies in a folder that gives " + key + " the value " + Sql.literal(spelled)
                + ", which is no " + type + ". Rename the folder, or declare another type with hive_types.";
        TextType reader = TextType.of(type, Spelling.PLAIN, true);
        // Escapes that are not UTF-8 would make Köln and Käln one value.
        Exact exact = reader.read(text)
                .filter(_ -> !text.contains("\uFFFD"))
                .orElseThrow(() -> new ReckonException(DATA, refusal));
        return "coalesce(" + reader.cast(Sql.literal(exact.text())) + ", error(" + Sql.literal(refusal) + "))";
    }

    /** What {@link #castOf} takes for a key's value. Empty if that is NULL, or {@link #valueOf} refuses it. */
    public static Optional<String> exactText(String spelled, Type type) {
        return Optional.of(spelled)
                .filter(_ -> !NULLS.contains(spelled) && !spelled.contains("/"))
                .map(FolderKeys::decode)
                .filter(text -> !text.contains("\uFFFD"))
                .flatMap(TextType.of(type, Spelling.PLAIN, true)::read)
                .map(Exact::text);
    }

    public static String castOf(String text, Type type) {
        return TextType.of(type, Spelling.PLAIN, true).cast(text);
    }

    public static boolean isNull(String spelled) {
        return NULLS.contains(spelled);
    }

    public static String decode(String text) {
        return URLDecoder.decode(NO_ESCAPE.matcher(text).replaceAll("%25").replace("+", "%2B"), UTF_8);
    }
}
