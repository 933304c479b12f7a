package reckon.cli;

import java.io.IOException;
import java.io.Writer;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reckon.client.QuickJson;
import reckon.plan.Lists;
import reckon.plan.Plural;

/** Writes rows as they come. Their values are texts, as SQL's cast gives them, so no digit of an amount changes. */
sealed interface RowFormat {
    /** @param width the characters of its longest value */
    record Column(String name, String type, int width) {
        private static final Pattern NUMBER =
                Pattern.compile("U?(TINY|SMALL|BIG|HUGE)INT|U?INTEGER|FLOAT|DOUBLE|DECIMAL\\(\\d+, ?\\d+\\)");

        boolean isNumber() {
            return NUMBER.matcher(type).matches();
        }
    }

    void begin(List<Column> columns) throws IOException;

    void row(@Nullable String[] values) throws IOException;

    default void end(long rows) throws IOException {}

    /** For people. A long value is printed whole, and only pushes the rest of its line on. */
    final class Table implements RowFormat {
        private static final int WIDEST = 60;

        private final Writer out;
        private List<Integer> widths = List.of();
        private List<Boolean> numbers = List.of();

        Table(Writer out) {
            this.out = out;
        }

        @Override
        public void begin(List<Column> columns) throws IOException {
            widths = Lists.map(columns, column -> Math.min(WIDEST, Math.max(column.width, column.name.length())));
            numbers = Lists.map(columns, Column::isNumber);
            row(columns.stream().map(Column::name).toArray(String[]::new));
            row(widths.stream().map("-"::repeat).toArray(String[]::new));
        }

        @Override
        public void row(@Nullable String[] values) throws IOException {
            StringBuilder line = new StringBuilder();
            for (int i = 0; i < values.length; i++) {
                String value = values[i];
                String text = value == null ? "NULL" : Shown.line(value);
                String gap = " ".repeat(Math.max(0, widths.get(i) - text.codePointCount(0, text.length())));
                line.append(numbers.get(i) ? gap + text : text + gap).append("  ");
            }
            out.write(line.toString().stripTrailing() + "\n");
        }

        @Override
        public void end(long rows) throws IOException {
            out.write("(" + Plural.of(rows, "row") + ")\n");
        }
    }

    /** NULL is nothing, and an empty text is in quotes. */
    record Csv(Writer out) implements RowFormat {
        private static final Pattern NEEDS_QUOTES = Pattern.compile("[\",\\r\\n]");

        @Override
        public void begin(List<Column> columns) throws IOException {
            row(columns.stream().map(Column::name).toArray(String[]::new));
        }

        @Override
        public void row(@Nullable String[] values) throws IOException {
            for (int i = 0; i < values.length; i++) {
                String value = values[i];
                if (value != null) {
                    out.write(
                            value.isEmpty() || NEEDS_QUOTES.matcher(value).find()
                                    ? '"' + value.replace("\"", "\"\"") + '"'
                                    : value);
                }
                out.write(i + 1 < values.length ? ',' : '\n');
            }
        }
    }

    /** One object, with a row on each line. All but finite numbers and truth values are texts. */
    final class Json implements RowFormat {
        private static final Pattern BARE = Pattern.compile("-?(0|[1-9]\\d*)(\\.\\d+)?(e[-+]?\\d+)?|true|false");

        private final Writer out;
        private List<String> names = List.of();
        private List<Boolean> mayBeBare = List.of();
        private String beforeRow = "\n{";

        Json(Writer out) {
            this.out = out;
        }

        @Override
        public void begin(List<Column> columns) throws IOException {
            names = Lists.map(columns, column -> QuickJson.write(column.name));
            mayBeBare = Lists.map(columns, column -> column.isNumber() || column.type.equals("BOOLEAN"));
            out.write("{\"columns\":[" + String.join(",", names) + "],\"rows\":[");
        }

        @Override
        public void row(@Nullable String[] values) throws IOException {
            out.write(beforeRow);
            beforeRow = ",\n{";
            for (int i = 0; i < values.length; i++) {
                String value = values[i];
                out.write(names.get(i) + ":");
                // A DECIMAL without digits before its point is written as .5.
                String bare = value == null ? "null" : mayBeBare.get(i) ? value.replaceFirst("^(-?)\\.", "$10.") : "";
                out.write(value == null || BARE.matcher(bare).matches() ? bare : QuickJson.write(value));
                out.write(i + 1 < values.length ? ',' : '}');
            }
        }

        @Override
        public void end(long rows) throws IOException {
            out.write("\n]}\n");
        }
    }
}
