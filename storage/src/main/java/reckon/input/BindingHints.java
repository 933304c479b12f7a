package reckon.input;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import reckon.plan.ReckonException;
import reckon.sql.Sql;

/** The binder sees only names and types, so for its errors this finds the cause in the CSV files that gave them. */
final class BindingHints {
    private static final Pattern UNKNOWN_COLUMN =
            Pattern.compile("(?i)column.*(not found|does not exist)|not have a column");
    private static final Pattern LINE = Pattern.compile(":(\\d{1,9}): ");
    private static final int MAX_HINTS = 3;

    private BindingHints() {}

    static ReckonException add(ReckonException failure, String sql, Collection<CsvAdmission> sources) {
        String message = String.valueOf(failure.getMessage());
        String hints = "";
        if (UNKNOWN_COLUMN.matcher(message).find()) {
            hints = sources.stream().limit(MAX_HINTS).map(CsvAdmission::columns).collect(Collectors.joining(" "));
        } else if (message.contains("VARCHAR") && failure.kind() == ReckonException.Kind.USAGE) {
            hints = textColumns(message, sql, sources);
        }
        // DuckDB's list of candidates is long, and the cast that it advises would only hide the value.
        String cause = message.replaceFirst("(?s) You might need to add explicit type casts.*", "");
        return hints.isEmpty() ? failure : new ReckonException(failure.kind(), cause + " " + hints, failure);
    }

    /** Those that the pipeline mentions, the nearest to the line of the error first. */
    private static String textColumns(String message, String sql, Collection<CsvAdmission> sources) {
        Matcher place = LINE.matcher(message);
        int line = place.find() ? Integer.parseInt(place.group(1)) - 1 : 0;
        List<String> lines = sql.lines().toList();
        Comparator<Map.Entry<String, String>> nearest =
                Comparator.comparingInt(column -> distance(column.getKey(), lines, line));
        return sources.stream()
                .flatMap(source -> source.reasonsForText().entrySet().stream())
                .sorted(nearest.thenComparing(column -> !column.getValue().matches("(?s).* has '(.*\\d.*|.{0,4})'")))
                .filter(column -> distance(column.getKey(), lines, line) < Integer.MAX_VALUE)
                .limit(MAX_HINTS)
                .map(column ->
                        "The column " + Sql.identifier(column.getKey()) + " is text, since " + column.getValue() + ". ")
                .reduce(String::concat)
                .map(reasons -> reasons + "Declare the type with the option types, and say how values are written with"
                        + " nullstr, decimal_separator, thousands or dateformat.")
                .orElse("");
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
