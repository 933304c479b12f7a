package reckon.input.folders;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reckon.plan.ReckonException.Kind.DATA;
import static reckon.plan.ReckonException.Kind.USAGE;

import java.net.URLEncoder;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reckon.input.format.AgreedFile;
import reckon.input.format.FolderKeys;
import reckon.input.format.Layout;
import reckon.input.format.ReadOptions;
import reckon.input.text.Guess;
import reckon.input.text.Spelling;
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
    private static final Pattern KEY_FOLDER = Pattern.compile("(?<![^/])([^/=]+)=([^/=]*)(?=/)");
    private static final Pattern PADDING = Pattern.compile("(?<![\\d.])0+(?=\\d)");

    private static final List<Type> DETECTED = Stream.of(Kind.BIGINT, Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ)
            .map(Type::of)
            .toList();

    /** The columns that a source takes from its folders. */
    public record Keys(List<Source.Field> fields, List<String> declaredTexts) {
        static final Keys NONE = new Keys(List.of(), List.of());

        public static Keys of(List<Source.Field> fields, ReadOptions options) {
            return new Keys(
                    fields,
                    options.fields("hive_types").stream()
                            .filter(field -> field.type().equals(Type.VARCHAR))
                            .map(field -> Layout.keyOf(field.name()))
                            .toList());
        }
    }

    private HivePartitions() {}

    /** A folder such as {@code _day=1} is a key as in Spark if all files have it. Else it may have been set aside. */
    public static void refuseHiddenKeys(List<AgreedFile> files, SourceSpec spec) {
        Map<String, List<String>> holders = new TreeMap<>();
        for (AgreedFile file : Lists.filter(files, any -> any.file().path().contains("="))) {
            FolderKeys.keysOf(file.file().path()).keySet().stream()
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

    /** A path with one spelling for all that may give a key the same value, such as {@code 04} and {@code 4}. */
    public static String respelt(String path, Keys keys) {
        return path.indexOf('=') < 0
                ? path
                : KEY_FOLDER.matcher(path).replaceAll(folder -> {
                    String spelled = folder.group(2);
                    String value = keys.fields().stream()
                            .filter(key -> key.name().equals(folder.group(1)))
                            .findFirst()
                            .flatMap(key -> FolderKeys.exactText(spelled, key.type()))
                            .orElse(FolderKeys.isNull(spelled) ? "NULL" : spelled);
                    String text = Normalizer.normalize(value, Normalizer.Form.NFC);
                    boolean isCode = keys.declaredTexts().contains(Layout.keyOf(folder.group(1)))
                            || text.chars().anyMatch(Character::isLetter);
                    String plain = isCode ? text : PADDING.matcher(text).replaceAll("");
                    return Matcher.quoteReplacement(folder.group(1) + "=" + URLEncoder.encode(plain, UTF_8));
                });
    }

    /** The keys that a folder gives a value other than NULL. */
    static Map<String, String> valuesOf(String folder) {
        Map<String, String> values = KeyFolders.keysOf(folder);
        values.values().removeIf(FolderKeys::isNull);
        return values;
    }

    static Type detected(Set<String> spelled, ReadOptions options) {
        return new TypeDetection(Spelling.PLAIN, options.flag("hive_types_autocast", true) ? DETECTED : List.of())
                .typeOf(spelled.stream()
                        .filter(value -> !FolderKeys.isNull(value))
                        .map(FolderKeys::decode)
                        .toList());
    }

    /** The files whose folders give the keys. Empty ones count only where all are empty. */
    public static List<AgreedFile> deciding(List<AgreedFile> files) {
        return files.stream().anyMatch(AgreedFile::hasRows) ? Lists.filter(files, AgreedFile::hasRows) : files;
    }

    public static List<Source.Field> fieldsOf(List<AgreedFile> files, ReadOptions options) {
        return fieldsOf(files, Map.of(), options);
    }

    /** @param others by key, the values of the source's other folders, which have an equal say in its type */
    public static List<Source.Field> fieldsOf(
            List<AgreedFile> files, Map<String, Set<String>> others, ReadOptions options) {
        String first = files.getFirst().file().path();
        boolean demanded = options.flag("hive_partitioning", options.has("hive_types"));
        SortedMap<String, SortedSet<String>> values = new TreeMap<>();
        FolderKeys.keysOf(first).keySet().forEach(key -> values.put(key, new TreeSet<>()));
        if (!demanded && (values.isEmpty() || options.has("hive_partitioning"))) {
            return List.of();
        }
        for (AgreedFile file : files) {
            SortedMap<String, String> own = FolderKeys.keysOf(file.file().path());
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
    public static Map<String, Guess> guessesOf(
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
                                        .map(file -> FolderKeys.keysOf(
                                                        file.file().path())
                                                .getOrDefault(key.name(), "NULL")),
                                ofOtherFolders.getOrDefault(key.name(), Set.of()).stream()
                                        .sorted())
                        .distinct()
                        .filter(value -> !FolderKeys.isNull(value))
                        .map(FolderKeys::decode)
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
