package reckon.input.catalog;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reckon.input.format.Guessed;
import reckon.input.text.Content;
import reckon.input.text.Guess;
import reckon.plan.Lists;
import reckon.plan.Pinning;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.Type;

/** SQL sees only names and types, so for its errors this finds the cause in the files that they were guessed from. */
public final class Hints {
    private static final Pattern UNKNOWN_COLUMN =
            Pattern.compile("(?i)column.*(not found|does not exist)|not have a column");
    private static final Pattern LINE = Pattern.compile(":(\\d{1,9}): ");
    private static final int MAX_HINTS = 3;
    private static final String ADVICE =
            "Declare the type with the option types, and say how values are written with nullstr,"
                    + " decimal_separator, thousands or dateformat.";

    private Hints() {}

    static List<String> whyText(Guessed source) {
        return new TreeMap<>(source.reasonsForText())
                .entrySet().stream()
                        .map(column -> UndeclaredColumns.sentence(column.getKey(), column.getValue()))
                        .toList();
    }

    /** A task's failure. If it is a cast of the very value that made a column text, with that value's place. */
    public static ReckonException ofCast(ReckonException failure, List<Source> sources) {
        String message = String.valueOf(failure.getMessage());
        String quoted = message.replace('"', '\'');
        return sources.stream()
                .flatMap(source -> source.pinning() instanceof Pinning.Delivered files
                        ? files.whyText().stream()
                        : Stream.<String>empty())
                .filter(_ -> message.contains("Conversion Error"))
                .filter(reason -> quoted.contains(reason.replaceFirst("(?s).*?: line \\d+ has (.*)\\. ", "$1")))
                .findFirst()
                .map(reason -> with(failure, reason + ADVICE))
                .orElse(failure);
    }

    static ReckonException ofBinding(ReckonException failure, String sql, List<FileSource.Admitted> admitted) {
        List<Guessed> sources = admitted.stream()
                .flatMap(found -> found.settled().guessed().stream())
                .toList();
        String message = String.valueOf(failure.getMessage());
        String hints = "";
        if (UNKNOWN_COLUMN.matcher(message).find()) {
            hints = sources.stream().limit(MAX_HINTS).map(Guessed::columns).collect(Collectors.joining(" "));
        } else if (message.contains("VARCHAR") && failure.kind() == ReckonException.Kind.USAGE) {
            String reasons = textColumns(message, sql, sources);
            hints = reasons.isEmpty() ? "" : reasons + declarations(sql, admitted);
        }
        return hints.isEmpty() ? failure : with(failure, hints);
    }

    /** DuckDB's list of candidates is long, and the cast that it advises would only fail on the value. */
    private static ReckonException with(ReckonException failure, String hints) {
        String cause = String.valueOf(failure.getMessage())
                .replaceFirst("(?s) You might need to add explicit type casts.*", "");
        return new ReckonException(failure.kind(), cause + (cause.matches("(?s).*[.!]") ? " " : ". ") + hints, failure);
    }

    /** Those that the pipeline mentions, the nearest to the line of the error first. */
    private static String textColumns(String message, String sql, Collection<Guessed> sources) {
        Matcher place = LINE.matcher(message);
        int line = place.find() ? Integer.parseInt(place.group(1)) - 1 : 0;
        List<String> lines = sql.lines().toList();
        Comparator<Map.Entry<String, Guess>> nearest =
                Comparator.comparingInt(column -> distance(column.getKey(), lines, line));
        return sources.stream()
                .flatMap(source -> source.reasonsForText().entrySet().stream())
                .sorted(nearest.thenComparing(column -> column.getValue().content()))
                .filter(column -> distance(column.getKey(), lines, line) < Integer.MAX_VALUE)
                .limit(MAX_HINTS)
                .map(column -> UndeclaredColumns.sentence(column.getKey(), column.getValue()))
                .collect(Collectors.joining());
    }

    /** For the texts that the pipeline mentions, and that hold values of another type. */
    private static String declarations(String sql, List<FileSource.Admitted> admitted) {
        List<String> lines = sql.lines().toList();
        return admitted.stream()
                .flatMap(found -> {
                    List<Source.Field> mentioned = Lists.filter(
                            found.undeclared()
                                    .upTo(Content.VALUES, found.source().fields()),
                            field -> field.type().equals(Type.VARCHAR)
                                    && distance(field.name(), lines, 0) < Integer.MAX_VALUE);
                    return found.undeclared().adviceFor(found.source().spec(), mentioned).stream();
                })
                .reduce((one, other) -> one + "\n" + other)
                .orElse(ADVICE);
    }

    private static int distance(String name, List<String> lines, int from) {
        Pattern word = Pattern.compile("(?iu)(?<!\\w)" + Pattern.quote(name) + "(?!\\w)");
        int distance = Integer.MAX_VALUE;
        for (int line = 0; line < lines.size(); line++) {
            distance = word.matcher(lines.get(line)).find() ? Math.min(distance, Math.abs(line - from)) : distance;
        }
        return distance;
    }
}
