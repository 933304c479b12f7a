package reckon.input.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reckon.plan.ReckonException.Kind.DATA;
import static reckon.plan.ReckonException.Kind.USAGE;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reckon.input.site.Layout;
import reckon.input.text.Exact;
import reckon.input.text.Guess;
import reckon.input.text.Spelling;
import reckon.input.text.TextType;
import reckon.input.text.TypeDetection;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Type;
import reckon.plan.Type.Kind;
import reckon.sql.Sql;

/** Columns from folders named {@code key=value}. They are on by themselves if every file has the same keys. */
public final class HivePartitions {
    private static final Pattern NO_ESCAPE = Pattern.compile("%(?!\\p{XDigit}{2})");
    private static final Pattern KEY_FOLDER = Pattern.compile("(?<![^/])([^/=]+)=([^/=]*)(?=/)");
    private static final Pattern PADDING = Pattern.compile("(?<![\\d.])0+(?=\\d)");

    /** As Hive and Spark, DuckDB and Trino write a NULL. */
    private static final Set<String> NULLS = Set.of("__HIVE_DEFAULT_PARTITION__", "NULL", "null");

    private static final List<Type> DETECTED = Stream.of(Kind.BIGINT, Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ)
            .map(Type::of)
            .toList();

    /** The columns that a source takes from its folders. */
    record Keys(List<Source.Field> fields, List<String> declaredTexts) {
        static final Keys NONE = new Keys(List.of(), List.of());

        static Keys of(List<Source.Field> fields, ReadOptions options) {
            return new Keys(
                    fields,
                    options.fields("hive_types").stream()
                            .filter(field -> field.type().equals(Type.VARCHAR))
                            .map(field -> Layout.keyOf(field.name()))
                            .toList());
        }
    }

    private HivePartitions() {}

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

    /** A folder such as {@code _day=1} is a key as in Spark if all files have it. Else it may have been set aside. */
    static void refuseHiddenKeys(List<AgreedFile> files, SourceSpec spec) {
        Map<String, List<String>> holders = new TreeMap<>();
        for (AgreedFile file : Lists.filter(files, any -> any.file().path().contains("="))) {
            keysOf(file.file().path()).keySet().stream()
                    .filter(key -> key.startsWith("_"))
                    .forEach(key -> holders.computeIfAbsent(key, _ -> new ArrayList<>())
                            .add(file.file().path()));
        }
        holders.forEach((key, paths) -> {
            if (paths.size() < files.size() && spec.globs().stream().noneMatch(glob -> glob.contains(key + "="))) {
                throw new ReckonException(
                        DATA,
                        paths.getFirst() + " lies in a folder that can be hidden or give the key " + key
                                + ". Start its name with a dot to skip it, or spell it out in the path to read it.");
            }
        });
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
                .map(HivePartitions::decode)
                .filter(text -> !text.contains("\uFFFD"))
                .flatMap(TextType.of(type, Spelling.PLAIN, true)::read)
                .map(Exact::text);
    }

    /** A path with one spelling for all that may give a key the same value, such as {@code 04} and {@code 4}. */
    static String respelt(String path, Keys keys) {
        return path.indexOf('=') < 0
                ? path
                : KEY_FOLDER.matcher(path).replaceAll(folder -> {
                    String spelled = folder.group(2);
                    String value = keys.fields().stream()
                            .filter(key -> key.name().equals(folder.group(1)))
                            .findFirst()
                            .flatMap(key -> exactText(spelled, key.type()))
                            .orElse(NULLS.contains(spelled) ? "NULL" : spelled);
                    String text = Normalizer.normalize(value, Normalizer.Form.NFC);
                    boolean isCode = keys.declaredTexts().contains(Layout.keyOf(folder.group(1)))
                            || text.chars().anyMatch(Character::isLetter);
                    String plain = isCode ? text : PADDING.matcher(text).replaceAll("");
                    return Matcher.quoteReplacement(folder.group(1) + "=" + URLEncoder.encode(plain, UTF_8));
                });
    }

    public static String castOf(String text, Type type) {
        return TextType.of(type, Spelling.PLAIN, true).cast(text);
    }

    public static boolean isNull(String spelled) {
        return NULLS.contains(spelled);
    }

    /** The keys that a folder gives a value other than NULL. */
    static Map<String, String> valuesOf(String folder) {
        Map<String, String> values = KeyFolders.keysOf(folder);
        values.values().removeAll(NULLS);
        return values;
    }

    static Type detected(Set<String> spelled, ReadOptions options) {
        return new TypeDetection(Spelling.PLAIN, options.flag("hive_types_autocast", true) ? DETECTED : List.of())
                .typeOf(spelled.stream()
                        .filter(value -> !NULLS.contains(value))
                        .map(HivePartitions::decode)
                        .toList());
    }

    private static String decode(String text) {
        return URLDecoder.decode(NO_ESCAPE.matcher(text).replaceAll("%25").replace("+", "%2B"), UTF_8);
    }

    /** The files whose folders give the keys. Empty ones count only where all are empty. */
    static List<AgreedFile> deciding(List<AgreedFile> files) {
        return files.stream().anyMatch(AgreedFile::hasRows) ? Lists.filter(files, AgreedFile::hasRows) : files;
    }

    static List<Source.Field> fieldsOf(List<AgreedFile> files, ReadOptions options) {
        return fieldsOf(files, Map.of(), options);
    }

    /** @param others by key, the values of the source's other folders, which have an equal say in its type */
    static List<Source.Field> fieldsOf(List<AgreedFile> files, Map<String, Set<String>> others, ReadOptions options) {
        String first = files.getFirst().file().path();
        boolean demanded = options.flag("hive_partitioning", options.has("hive_types"));
        SortedMap<String, SortedSet<String>> values = new TreeMap<>();
        keysOf(first).keySet().forEach(key -> values.put(key, new TreeSet<>()));
        if (!demanded && (values.isEmpty() || options.has("hive_partitioning"))) {
            return List.of();
        }
        for (AgreedFile file : files) {
            SortedMap<String, String> own = keysOf(file.file().path());
            if (!own.keySet().equals(values.keySet())) {
                if (demanded) {
                    throw new ReckonException(
                            USAGE, file.file().path() + " and " + first + " have different hive partitions.");
                }
                return List.of();
            }
            values.forEach((key, seen) -> seen.add(own.getOrDefault(key, "NULL")));
        }
        Layout.checkDistinct(values.keySet(), first);
        values.forEach((key, seen) -> seen.addAll(others.getOrDefault(key, Set.of())));
        return typed(values, options);
    }

    /** By name, for the undeclared keys whose type is in doubt and that no file stores. */
    static Map<String, Guess> guessesOf(
            List<AgreedFile> files,
            Map<String, Set<String>> ofOtherFolders,
            List<Source.Field> keys,
            ReadOptions options) {
        Map<String, Guess> guesses = new HashMap<>();
        for (Source.Field key : keys) {
            if (!new KeyTypes(options).isDeclared(key.name())
                    && files.getFirst().layout().positionOf(key.name()) < 0) {
                List<String> values = Stream.concat(
                                files.stream()
                                        .map(file -> keysOf(file.file().path()).getOrDefault(key.name(), "NULL")),
                                ofOtherFolders.getOrDefault(key.name(), Set.of()).stream()
                                        .sorted())
                        .distinct()
                        .filter(value -> !NULLS.contains(value))
                        .map(HivePartitions::decode)
                        .toList();
                Guess.of(
                                values,
                                key.type(),
                                Spelling.PLAIN,
                                () -> "a folder gives it the value " + Sql.literal(Guess.telling(values)))
                        .ifPresent(guess -> guesses.put(key.name(), guess));
            }
        }
        return guesses;
    }

    private static List<Source.Field> typed(SortedMap<String, SortedSet<String>> values, ReadOptions options) {
        SortedMap<String, Type> declared = new TreeMap<>();
        options.fields("hive_types").forEach(field -> declared.put(Layout.keyOf(field.name()), field.type()));
        List<Source.Field> fields = new ArrayList<>();
        values.forEach((key, seen) -> {
            Type type = declared.remove(Layout.keyOf(key));
            fields.add(new Source.Field(key, type == null ? detected(seen, options) : type, 0));
        });
        if (!declared.isEmpty()) {
            throw new ReckonException(USAGE, "hive_types names " + declared.firstKey() + ", which is no partition.");
        }
        return fields;
    }
}
