package reckon.transfer.deliver;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reckon.plan.ReckonException.Kind.USAGE;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Spelling;
import reckon.sql.Sql;
import reckon.transfer.Workbench;
import reckon.transfer.place.Draft;
import reckon.transfer.place.Place;
import reckon.warehouse.Names;

/**
 * A place for one run, which gets {@code TABLE.csv}, or {@code TABLE/COLUMN=VALUE.csv} for each value of a column.
 *
 * @param formulas null to refuse a text that a spreadsheet would compute
 */
public record CsvTarget(
        Place place, @Nullable String splitBy, @Nullable Formulas formulas) implements Target {
    /** Java and DuckDB read these alike. */
    private static final String FORMULA = "^(?:[\\t\\r]|\\s*[-=+@])";

    private static final String NUMBER = "[-+][0-9]+(?:[.,][0-9]+)?";

    public enum Formulas {
        KEEP,
        ESCAPE
    }

    @Override
    public Receipt take(Parcel parcel) throws IOException {
        parcel.requireOwnTables();
        SortedMap<String, String> request = new TreeMap<>();
        request.put("key", parcel.run.key());
        request.put("run_id", parcel.run.id());
        request.put("tables", String.join(" ", new TreeSet<>(parcel.tables)));
        if (splitBy != null) {
            request.put("split_by", splitBy);
        }
        if (formulas != null) {
            request.put("formulas", formulas.name().toLowerCase(Locale.ROOT));
        }
        Place.Filled filled = place.fill(request, draft -> {
            for (String table : parcel.tables) {
                write(parcel, table, draft);
                draft.count(table, parcel.run.rowsOf(table));
            }
            parcel.report("storing the files");
        });
        return new Receipt(filled.contents().tables(), filled.repeated(), List.of());
    }

    private void write(Parcel parcel, String table, Draft draft) throws IOException {
        List<Parcel.Column> columns = parcel.columnsOf(table);
        byte[] header = columns.stream()
                .map(this::heading)
                .collect(Collectors.joining(",", "", "\n"))
                .getBytes(UTF_8);
        List<String> values = new ArrayList<>(Lists.map(columns, this::value));
        if (splitBy == null) {
            try (OutputStream out = Files.newOutputStream(draft.add(Names.encode(table) + ".csv"))) {
                out.write(header);
                parcel.write(table, values, false, out);
            }
            return;
        }
        Parcel.Column column = columns.stream()
                .filter(candidate -> Spelling.same(candidate.name(), splitBy))
                .findFirst()
                .orElseThrow(() -> new ReckonException(
                        USAGE,
                        "%s has no column %s to split by. Choose the tables that have it with --table."
                                .formatted(table, splitBy)));
        values.addFirst(SplitFiles.tagOf(column.sql()));
        String stem = Names.encode(table) + "/" + Names.encode(column.name());
        try (SplitFiles files = new SplitFiles(
                column.label(),
                header,
                value -> draft.add(stem + (value == null ? "" : "=" + Names.encode(value)) + ".csv"))) {
            parcel.write(table, values, false, files);
        }
    }

    private String value(Parcel.Column column) {
        if (formulas == Formulas.KEEP || !column.type().matches("VARCHAR|JSON|BLOB")) {
            return column.sql();
        }
        String text = "CAST(" + column.sql() + " AS VARCHAR)";
        String isFormula = "regexp_matches(%1$s, %2$s) AND NOT regexp_full_match(%1$s, %3$s)"
                .formatted(text, Sql.literal(FORMULA), Sql.literal(NUMBER));
        return formulas == Formulas.ESCAPE
                ? "CASE WHEN %s THEN '''' || %2$s ELSE %2$s END".formatted(isFormula, text)
                : Workbench.unless(isFormula, text, column.label() + " has the text", refusal(), text);
    }

    private String heading(Parcel.Column column) {
        String name = column.name();
        if (formulas != Formulas.KEEP && Pattern.compile(FORMULA).matcher(name).find() && !name.matches(NUMBER)) {
            if (formulas == null) {
                throw new ReckonException(USAGE, "%s has the column '%s'%s".formatted(column.table(), name, refusal()));
            }
            name = "'" + name;
        }
        return name.matches("[^\",\\r\\n]+") ? name : '"' + name.replace("\"", "\"\"") + '"';
    }

    private static String refusal() {
        return ", which a spreadsheet would take for a formula. Say --formulas escape to put an apostrophe before such texts,"
                + " or --formulas keep if only programs read the files. Nothing was delivered.";
    }

    @Override
    public String toString() {
        return place.toString();
    }
}
