package reckon.input.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import reckon.input.lines.TextBuffer;
import reckon.input.lines.TextFile;
import reckon.plan.Lists;

/** Knows a file's header where it comes again, as in files that were joined end to end, whatever its quotes, case and order. */
final class RepeatedHeader {
    private final List<String> names;
    private final List<String> sorted;
    /** By a text's first byte, a bit for each length that a name with that start has. */
    private final long[] lengths = new long[256];

    RepeatedHeader(CsvDialect dialect) {
        names = namesOf(dialect);
        sorted = sorted(names);
        for (String name : names) {
            for (String spelling : List.of(name, name.toLowerCase(Locale.ROOT), name.toUpperCase(Locale.ROOT))) {
                byte[] bytes = spelling.getBytes(UTF_8);
                lengths[bytes.length == 0 ? 0 : bytes[0] & 0xff] |= 1L << bytes.length;
            }
        }
    }

    static List<String> namesOf(CsvDialect dialect) {
        return fieldsOf(dialect.header(), dialect.syntax());
    }

    private static List<String> fieldsOf(String text, Syntax syntax) {
        Splitter splitter = new Splitter(syntax);
        TextBuffer line = new TextBuffer(new TextFile.Head(text.getBytes(UTF_8), 1), 0);
        splitter.split(line.bytes, 0, line.filled, true);
        return text.isEmpty() ? List.of() : splitter.texts(line.bytes);
    }

    /**
     * Whether a line that is no record differs from the header, and has two of its names, or one among words alone.
     * It is a record all the same if it has a number or date, which the header has not, and at most half of the names.
     */
    static boolean mayBeAnother(String line, CsvDialect dialect) {
        List<String> header = Lists.map(namesOf(dialect), RepeatedHeader::plain);
        List<String> own = Lists.map(fieldsOf(line, dialect.syntax()), RepeatedHeader::plain);
        long shared = own.stream()
                .filter(name -> header.contains(name) && hasLetter(name))
                .distinct()
                .count();
        boolean onlyWords = own.size() > 1 && !own.contains("") && !EndLines.HAS_DIGIT.test(line);
        boolean isRecord = own.size() == header.size()
                && header.stream().allMatch(RepeatedHeader::hasLetter)
                && own.stream().anyMatch(field -> !hasLetter(field) && EndLines.HAS_DIGIT.test(field))
                && 2 * shared <= header.size();
        return !own.equals(header) && shared >= (onlyWords ? 1 : 2) && !isRecord;
    }

    private static boolean hasLetter(String text) {
        return text.chars().anyMatch(Character::isLetter);
    }

    private static String plain(String name) {
        return name.strip().toLowerCase(Locale.ROOT);
    }

    /** It is asked of every record, and so makes no text. */
    boolean mayStartWith(Field first) {
        int length = first.end - first.start;
        return (lengths[length <= 0 ? 0 : first.text[first.start] & 0xff] & (1L << length)) != 0;
    }

    /** A single letter, or such letters or one name in another order or case, are likelier to be values. */
    boolean is(IntFunction<Field> fields) {
        if (!IntStream.range(0, names.size()).allMatch(i -> mayStartWith(fields.apply(i)))) {
            return false;
        }
        List<String> own = IntStream.range(0, names.size())
                .mapToObj(
                        i -> fields.apply(i).isMissing() ? "" : fields.apply(i).toString())
                .toList();
        boolean several = names.size() > 1;
        boolean words = names.stream().anyMatch(name -> name.length() > 1);
        return own.equals(names)
                ? several || words
                : several && words && sorted(own).equals(sorted);
    }

    /** Whether most of a line's fields are different names of the header, and one of these has another's place. */
    boolean isRearranged(IntFunction<Field> fields) {
        int[] places = IntStream.range(0, names.size())
                .filter(i -> mayStartWith(fields.apply(i)) && !fields.apply(i).isMissing())
                .toArray();
        if (2 * places.length <= names.size()) {
            return false;
        }
        Set<String> found = new HashSet<>();
        boolean moved = false;
        for (int place : places) {
            String name = fields.apply(place).toString().toLowerCase(Locale.ROOT);
            if (name.length() > 1 && Character.isLetter(name.charAt(0)) && sorted.contains(name) && found.add(name)) {
                moved |= !name.equalsIgnoreCase(names.get(place));
            }
        }
        return moved && 2 * found.size() > names.size();
    }

    /** Of a line that {@link #is} the header. */
    boolean hasItsOrder(IntFunction<Field> fields) {
        return IntStream.range(0, names.size())
                .allMatch(i -> fields.apply(i).isMissing()
                        || fields.apply(i).toString().equalsIgnoreCase(names.get(i)));
    }

    private static List<String> sorted(List<String> texts) {
        return texts.stream()
                .map(text -> text.toLowerCase(Locale.ROOT))
                .sorted()
                .toList();
    }
}
