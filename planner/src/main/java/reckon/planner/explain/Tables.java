package reckon.planner.explain;

import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import reckon.plan.Lists;

/** Titled tables of plain text, and the short forms of their numbers. A table without rows is left out. */
final class Tables {
    private final StringBuilder text = new StringBuilder();

    String text() {
        return text.toString();
    }

    void section(String title, List<String> heads, List<List<String>> rows) {
        section(title, rows.isEmpty() ? rows : Lists.join(List.of(heads), rows));
    }

    void section(String title, List<List<String>> rows) {
        if (rows.isEmpty()) {
            return;
        }
        text.append(text.isEmpty() ? "" : "\n").append(title).append('\n');
        int[] widths = IntStream.range(0, rows.getFirst().size())
                .map(column -> rows.stream()
                        .mapToInt(row -> row.get(column).length())
                        .max()
                        .orElseThrow())
                .toArray();
        for (List<String> row : rows) {
            StringBuilder line = new StringBuilder();
            for (int column = 0; column < widths.length; column++) {
                line.append("  ")
                        .append(row.get(column))
                        .repeat(' ', widths[column] - row.get(column).length());
            }
            text.append(line.toString().stripTrailing()).append('\n');
        }
    }

    static String count(long rows) {
        return scaled((double) rows, List.of("", "K", "M", "B", "T"));
    }

    static String bytes(long bytes) {
        return scaled((double) bytes, List.of(" B", " KB", " MB", " GB", " TB"));
    }

    static String seconds(double seconds) {
        if (seconds < 0.0001) {
            return "<0.1 ms";
        }
        return seconds < 1 ? scaled(seconds * 1000, List.of(" ms")) : scaled(seconds, List.of(" s"));
    }

    /** With each unit a thousand times the one before. */
    private static String scaled(double value, List<String> units) {
        if (value >= 999.5 && units.size() > 1) {
            return scaled(value / 1000, units.subList(1, units.size()));
        }
        return String.format(Locale.ROOT, value < 9.95 && value != Math.rint(value) ? "%.1f" : "%.0f", value)
                + units.getFirst();
    }
}
