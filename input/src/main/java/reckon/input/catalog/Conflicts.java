package reckon.input.catalog;

import static reckon.plan.ReckonException.Kind.DATA;

import java.text.Normalizer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reckon.input.format.AgreedFile;
import reckon.input.format.Layout;
import reckon.plan.ReckonException;
import reckon.plan.Spelling;
import reckon.plan.Type;
import reckon.sql.Sql;
import reckon.sql.database.Types;

/** What is wrong with files of one source together, though each is right by itself. */
final class Conflicts {
    /** The name that the second of two namesakes gets. */
    private static final Pattern RENAMED = Pattern.compile("(.*)_(\\d+)");

    private Conflicts() {}

    /**
     * Refuses a column that means one thing in one file and another in the next, or one of two things in one file.
     *
     * @param read the keys of the columns that the pipeline reads
     */
    static void refuseColumns(List<AgreedFile> examples, Set<String> read) {
        Map<String, AgreedFile> withUnit = new HashMap<>();
        Map<String, AgreedFile> withNamesake = new HashMap<>();
        Map<String, AgreedFile> withNestedNamesake = new HashMap<>();
        for (AgreedFile file : examples) {
            Set<String> keys = file.layout().fields().stream()
                    .map(field -> Layout.keyOf(field.name()))
                    .collect(Collectors.toSet());
            for (Layout.Field field : file.layout().fields()) {
                Matcher renamed = RENAMED.matcher(field.name());
                if (renamed.matches() && keys.contains(Layout.keyOf(renamed.group(1))) && isRenamed(file, renamed)) {
                    if (read.contains(Layout.keyOf(renamed.group(1))) && !read.contains(Layout.keyOf(field.name()))) {
                        throw new ReckonException(
                                DATA,
                                file.file().path() + " has the column " + Sql.identifier(renamed.group(1))
                                        + " twice, and the pipeline reads"
                                        + " only the first. Rename one; the second is read as "
                                        + Sql.identifier(field.name()) + ".");
                    }
                    withNamesake.putIfAbsent(Layout.keyOf(renamed.group(1)), file);
                    withNamesake.putIfAbsent(Layout.keyOf(field.name()), file);
                }
                if (!namesakesIn(field.type()).isEmpty()) {
                    withNestedNamesake.putIfAbsent(Layout.keyOf(field.name()), file);
                }
                if (field.unit() != null) {
                    withUnit.putIfAbsent(Layout.keyOf(field.name()), file);
                }
            }
        }
        for (AgreedFile file : examples) {
            for (Layout.Field field : file.layout().fields()) {
                String key = Layout.keyOf(field.name());
                if (!read.contains(key)) {
                    continue;
                }
                String has = file.file().path() + " has the column " + Sql.identifier(field.name());
                AgreedFile timed = withUnit.get(key);
                if (timed != null
                        && field.votes() > 0
                        && !Objects.equals(field.unit(), fieldOf(timed, key).unit())) {
                    throw new ReckonException(
                            DATA,
                            has + (field.unit() == null ? " without a unit" : " in " + field.unit()) + ", and "
                                    + timed.file().path() + " in "
                                    + fieldOf(timed, key).unit() + ". Read such files apart, and convert them.");
                }
                AgreedFile nested = withNestedNamesake.get(key);
                if (nested != null
                        && field.votes() > 0
                        && !namesakesIn(field.type())
                                .equals(namesakesIn(fieldOf(nested, key).type()))) {
                    throw new ReckonException(
                            DATA,
                            has + ", whose fields can be taken for others in "
                                    + nested.file().path() + ", where two names differ only in case. Rename one.");
                }
                AgreedFile twins = withNamesake.get(key);
                if (twins != null
                        && (!fieldOf(twins, key).name().equals(field.name())
                                || !headerOf(twins).equals(headerOf(file)))) {
                    throw new ReckonException(
                            DATA,
                            has + ", which can be either of two in "
                                    + twins.file().path()
                                    + " whose names are equal or differ only in case. Rename one.");
                }
            }
        }
    }

    /** Whether a name such as {@code kg_1} is not the file's own. */
    private static boolean isRenamed(AgreedFile file, Matcher name) {
        return !fieldOf(file, name.group(1)).name().equals(name.group(1))
                || !(headerOf(file).isEmpty() || bare(headerOf(file)).contains(bare(name.group())));
    }

    /** What is left of a name however it is normalized. */
    private static String bare(String text) {
        return Layout.keyOf(Normalizer.normalize(text, Normalizer.Form.NFKD)).replaceAll("[^a-z0-9]", "");
    }

    /** The fields of a nested column that were renamed, as {@code KG_1} beside {@code kg}. */
    private static List<String> namesakesIn(Type type) {
        List<String> names = type.kind() == Type.Kind.STRUCT ? Types.fieldNames(type) : List.of();
        Stream<String> own = names.stream().filter(name -> {
            Matcher renamed = RENAMED.matcher(name);
            return renamed.matches()
                    && names.stream()
                            .anyMatch(
                                    other -> Spelling.same(other, renamed.group(1)) && !other.equals(renamed.group(1)));
        });
        return Stream.concat(own, type.children().stream().flatMap(child -> namesakesIn(child).stream()))
                .toList();
    }

    /** That of a CSV file, in any dialect. */
    private static String headerOf(AgreedFile file) {
        return file.layout().dialect().header().replaceAll("[,;|\"\\s]", "");
    }

    private static Layout.Field fieldOf(AgreedFile file, String name) {
        return file.layout().fields().get(file.layout().positionOf(name));
    }
}
