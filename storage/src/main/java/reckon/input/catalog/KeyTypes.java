package reckon.input.catalog;

import static reckon.plan.ReckonException.Kind.DATA;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import reckon.input.pin.Pins;
import reckon.input.site.Layout;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.Type;
import reckon.sql.Sql;

/** The types that some folders give the undeclared keys of one source. */
public final class KeyTypes {
    private final ReadOptions options;
    private final Map<String, Type> ofValue = new HashMap<>();
    private final Map<String, Set<String>> seen = new HashMap<>();
    private final Set<String> textKeys = new HashSet<>();

    KeyTypes(ReadOptions options) {
        this.options = options;
    }

    /** The source's fields that only its folders give. */
    public static List<Source.Field> keysOf(Source source) {
        Set<String> names =
                HivePartitions.keysOf(source.files().getFirst().path()).keySet();
        if (names.isEmpty()) {
            return List.of();
        }
        Pins pins = new Pins(source);
        Layout stored = pins.get(0).layout();
        return Lists.filter(
                source.fields(),
                field -> pins.readsFolderKeys() && names.contains(field.name()) && stored.positionOf(field.name()) < 0);
    }

    /** Gives new types to those of its keys that have the old ones. */
    public static Source retyped(Source source, Map<String, Type> old, Map<String, Type> types) {
        List<Source.Field> keys = keysOf(source);
        List<Source.Field> fields = Lists.map(
                source.fields(),
                field -> keys.contains(field) && field.type().equals(old.get(field.name()))
                        ? retyped(field, types)
                        : field);
        return new Source(source.spec(), fields, source.files(), source.dialect());
    }

    static Source.Field retyped(Source.Field key, Map<String, Type> types) {
        return new Source.Field(key.name(), types.getOrDefault(key.name(), key.type()), key.bytes());
    }

    /** Its undeclared keys. */
    public Map<String, Type> detectedIn(Source source) {
        List<String> declared = Lists.map(options.fields("hive_types"), field -> Layout.keyOf(field.name()));
        Map<String, Type> types = new TreeMap<>();
        keysOf(source).stream()
                .filter(key -> !declared.contains(Layout.keyOf(key.name())))
                .forEach(key -> types.put(key.name(), key.type()));
        return types;
    }

    /** @param keys with the types that they keep if no folder gives them a value */
    public Map<String, Type> of(List<String> folders, Map<String, Type> keys) {
        Map<String, Type> types = new TreeMap<>(keys);
        valuesIn(folders).forEach((key, values) -> types.replace(key, HivePartitions.detected(values, options)));
        return types;
    }

    /** The types that a folder gives by itself. */
    public Map<String, Type> kindOf(String folder) {
        Map<String, Type> types = new TreeMap<>();
        HivePartitions.valuesOf(folder).forEach((key, value) -> types.put(key, typeOf(value)));
        return types;
    }

    /** A few of the folders, which give the same types as all of them. */
    public List<String> telling(List<String> folders) {
        return Lists.map(Lists.grouped(folders, this::kindOf), List::getFirst);
    }

    /** Takes note of folders of the source, whether or not they are read. */
    public void see(List<String> folders) {
        valuesIn(folders)
                .forEach((key, values) ->
                        seen.computeIfAbsent(key, _ -> new HashSet<>()).addAll(values));
    }

    /**
     * These types, and then the same with text for keys that are text in some other folder. A pipeline may rely on that, as
     * {@code depot <> 'K7'} does, though tonight's values are numbers.
     */
    public List<Map<String, Type>> readingsOf(Map<String, Type> detected) {
        List<Map<String, Type>> readings = new ArrayList<>(List.of(detected));
        detected.forEach((key, type) -> {
            if (!type.equals(Type.VARCHAR)
                    && seen.getOrDefault(key, Set.of()).stream()
                            .map(this::typeOf)
                            .anyMatch(Type.VARCHAR::equals)) {
                for (Map<String, Type> reading : List.copyOf(readings)) {
                    readings.add(new TreeMap<>(reading));
                    readings.getLast().put(key, Type.VARCHAR);
                }
            }
        });
        return readings;
    }

    /** A key by which folders are chosen is text if one of them makes it so. The pipeline may rely on that anywhere. */
    public void noteChoice(String folder) {
        kindOf(folder).forEach((key, type) -> textKeys.addAll(type.equals(Type.VARCHAR) ? Set.of(key) : Set.of()));
    }

    /** With the keys that stay text. One that is padded to one width is text all year: {@code month=10} after {@code month=09} too. */
    public Map<String, Type> withTexts(List<String> folders, Map<String, Type> detected) {
        Map<String, Type> types = new TreeMap<>(detected);
        textKeys.forEach(key -> types.replace(key, Type.VARCHAR));
        valuesIn(folders).forEach((key, values) -> {
            if (seen.getOrDefault(key, Set.of()).stream()
                    .filter(other -> other.startsWith("0") && other.matches("\\d{2,}"))
                    .anyMatch(padded -> values.stream().allMatch(value -> value.length() == padded.length()))) {
                types.replace(key, Type.VARCHAR);
            }
        });
        return types;
    }

    /** Refuses keys that have their types only from folders without a wanted row. */
    public void requireOwn(Map<String, Type> keys, List<String> passing, List<String> all) {
        see(all);
        Map<String, Type> ofAll = of(all, keys);
        withTexts(passing, of(passing, keys)).forEach((key, own) -> {
            Type given = keys.getOrDefault(key, own);
            if (!own.equals(given) && given.equals(ofAll.get(key))) {
                throw new ReckonException(
                        DATA,
                        "The key %s is %s in the folders that pass the filter, such as %s, and %s with the others. Declare it, as in hive_types = {%s: '%s'}."
                                .formatted(
                                        key,
                                        own.sql(),
                                        passing.getFirst(),
                                        given.sql(),
                                        Sql.literal(key),
                                        given.sql()));
            }
        });
    }

    private Type typeOf(String value) {
        return ofValue.computeIfAbsent(value, _ -> HivePartitions.detected(Set.of(value), options));
    }

    private static Map<String, Set<String>> valuesIn(List<String> folders) {
        Map<String, Set<String>> values = new HashMap<>();
        folders.forEach(folder -> HivePartitions.valuesOf(folder)
                .forEach((key, value) ->
                        values.computeIfAbsent(key, _ -> new HashSet<>()).add(value)));
        return values;
    }
}
