package reckon.input;

import static reckon.plan.ReckonException.Kind.DATA;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import reckon.plan.ReckonException;
import reckon.plan.Source.PinnedFile;
import reckon.sql.Sql;

/** What is wrong with files of one source together, though each is right by itself. */
final class Conflicts {
    /** What browsers and file managers add to the name of a file or folder. */
    private static final Pattern COPY_MARK = Pattern.compile(
            "(?i)(?<=^|/)copy of |( ?\\(\\d+\\)|[- _]+(copy|kopie|copie)( \\d+)?| \\(copy( \\d+)?\\))+(?=[./]|$)");

    /** The name that the second of two namesakes gets. */
    private static final Pattern RENAMED = Pattern.compile("(.*)_\\d+");

    private Conflicts() {}

    /** Two depots may send equal files, so it takes a name that says so too. */
    static void refuseCopies(List<AgreedFile> files) {
        Map<String, List<PinnedFile>> alike = files.stream()
                .map(AgreedFile::file)
                .filter(file -> file.rows() > 0)
                .collect(Collectors.groupingBy(PinnedFile::fingerprint));
        for (AgreedFile agreed : files) {
            PinnedFile file = agreed.file();
            List<PinnedFile> equal = alike.getOrDefault(file.fingerprint(), List.of());
            String original = equal.size() > 1 ? COPY_MARK.matcher(file.path()).replaceAll("") : file.path();
            if (!original.equals(file.path())
                    && equal.stream().anyMatch(other -> other.path().equals(original))) {
                throw new ReckonException(
                        DATA,
                        file.path() + " is a copy of " + original + ", so its rows would count twice. Remove it, or"
                                + " rename it if they should.");
            }
        }
    }

    /** By key, the columns that mean one thing in one file and another in the next, each with its message. */
    static Map<String, String> ofColumns(List<AgreedFile> examples) {
        Map<String, String> conflicts = new HashMap<>();
        Map<String, AgreedFile> withUnit = new HashMap<>();
        Map<String, AgreedFile> withNamesake = new HashMap<>();
        for (AgreedFile file : examples) {
            Set<String> keys = file.layout().fields().stream()
                    .map(field -> Layout.keyOf(field.name()))
                    .collect(Collectors.toSet());
            for (Layout.Field field : file.layout().fields()) {
                Matcher renamed = RENAMED.matcher(field.name());
                if (renamed.matches()
                        && keys.contains(Layout.keyOf(renamed.group(1)))
                        && !fieldOf(file, renamed.group(1)).name().equals(renamed.group(1))) {
                    withNamesake.putIfAbsent(Layout.keyOf(renamed.group(1)), file);
                    withNamesake.putIfAbsent(Layout.keyOf(field.name()), file);
                }
                if (field.unit() != null) {
                    withUnit.putIfAbsent(Layout.keyOf(field.name()), file);
                }
            }
        }
        for (AgreedFile file : examples) {
            for (Layout.Field field : file.layout().fields()) {
                String key = Layout.keyOf(field.name());
                String has = file.file().path() + " has the column " + Sql.identifier(field.name());
                AgreedFile timed = withUnit.getOrDefault(key, file);
                if (field.unit() != null
                        && !field.unit().equals(fieldOf(timed, key).unit())) {
                    conflicts.putIfAbsent(
                            key,
                            has + " in " + field.unit() + ", and "
                                    + timed.file().path() + " in "
                                    + fieldOf(timed, key).unit() + ". Read such files apart, and convert them.");
                }
                AgreedFile twins = withNamesake.get(key);
                if (twins != null && !fieldOf(twins, key).name().equals(field.name())) {
                    conflicts.putIfAbsent(
                            key,
                            has + ", which can be either of two in "
                                    + twins.file().path() + " whose names differ only in case. Rename one.");
                }
            }
        }
        return conflicts;
    }

    private static Layout.Field fieldOf(AgreedFile file, String name) {
        return file.layout().fields().get(file.layout().positionOf(name));
    }
}
