package reckon.input.csv;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import reckon.input.format.ReadOptions;
import reckon.input.lines.TextFile;
import reckon.input.text.DayOrder;
import reckon.input.text.PointDoubt;
import reckon.input.text.Spelling;
import reckon.input.text.TypeDetection;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Type;

/**
 * The options of read_csv, evaluated once.
 *
 * @param delimiters those among which each file chooses
 * @param namesPoint whether the pipeline says what a point in a number means
 * @param candidates the types that may be detected, in the order of preference
 * @param sampleRows how many records of a file show its types
 */
public record CsvOptions(
        Syntax syntax,
        List<String> delimiters,
        Optional<Boolean> header,
        int skip,
        ColumnNames names,
        Spelling spelling,
        boolean namesPoint,
        List<Type> candidates,
        int sampleRows,
        CsvDialect.Rules rules) {
    private static final int DEFAULT_SAMPLE_ROWS = 20_480;

    private static final int DEFAULT_MAX_LINE_BYTES = 2_000_000;
    private static final int MAX_LINE_BYTES = 256 << 20;

    public static CsvOptions of(ReadOptions given) {
        if (!given.flag("strict_mode", true)) {
            throw new ReckonException(
                    USAGE,
                    "strict_mode = false is not supported, since it drops fields. To go on past bad rows, give"
                            + " store_rejects = true.");
        }
        int quote = character(given, "quote", '"');
        int escape = character(given, "escape", quote);
        Syntax syntax = new Syntax(
                ",",
                quote,
                escape == Syntax.NONE ? quote : escape,
                character(given, "comment", Syntax.NONE),
                Math.min(MAX_LINE_BYTES, number(given, "max_line_size", DEFAULT_MAX_LINE_BYTES)),
                false,
                false);
        List<String> numberOptions = Lists.filter(List.of("decimal_separator", "thousands"), given::has);
        CsvDialect.Rules rules = new CsvDialect.Rules(
                TextFile.charsetNamed(given.text("encoding", "utf-8")).name(),
                given.has("nullstr") ? given.texts("nullstr") : List.of(""),
                given.flag("allow_quoted_nulls", true),
                given.flag("null_padding", false),
                given.flag("store_rejects", false) ? CsvDialect.Rejects.SKIP : CsvDialect.Rejects.FAIL,
                given.has("escape") ? given.text("escape", "") : null,
                given.flag("only_records", false),
                numberOptions);
        return new CsvOptions(
                syntax,
                delimiters(given),
                given.has("header") ? Optional.of(given.flag("header", true)) : Optional.empty(),
                number(given, "skip", 0),
                new ColumnNames(given),
                spelling(given),
                !numberOptions.isEmpty(),
                candidates(given),
                given.text("sample_size", "").equals("-1")
                        ? Integer.MAX_VALUE
                        : number(given, "sample_size", DEFAULT_SAMPLE_ROWS),
                rules);
    }

    /** Whether the pipeline asks for a larger sample than usual. */
    public boolean samplesMore() {
        return sampleRows > DEFAULT_SAMPLE_ROWS;
    }

    boolean storesRejects() {
        return rules.rejects() != CsvDialect.Rejects.FAIL;
    }

    /** Empty if the column's values are to show it. */
    Optional<Type> fixedType(CsvColumn column, int position) {
        return names.declaredType(column.name(), position)
                .or(() -> Optional.of(Type.VARCHAR).filter(_ -> names.isComplete() || candidates.isEmpty()));
    }

    private static List<String> delimiters(ReadOptions given) {
        if (!given.has("delim") && given.flag("auto_detect", true)) {
            return List.of(",", ";", "\t", "|");
        }
        String delimiter = given.text("delim", ",").replace("\\t", "\t");
        require(
                delimiter.matches("[^\r\n]+") && !delimiter.equals(given.text("quote", "\"")),
                "delim",
                "a mark of its own");
        return List.of(delimiter);
    }

    private static Spelling spelling(ReadOptions given) {
        String point = given.text("decimal_separator", ".");
        String thousands = given.text("thousands", "");
        require(point.matches("[.,]"), "decimal_separator", "'.' or ','");
        require(
                thousands.matches("\\D?") && !thousands.equals(point),
                "thousands",
                "one character, and not the decimal_separator");
        return new Spelling(
                point.charAt(0),
                thousands,
                given.text("dateformat", ""),
                given.text("timestampformat", ""),
                DayOrder.UNKNOWN,
                PointDoubt.NONE);
    }

    private static List<Type> candidates(ReadOptions given) {
        if (given.flag("all_varchar", false)) {
            return List.of();
        }
        if (!given.has("auto_type_candidates")) {
            // A format such as %d%m%Y says that what fits it is no number.
            boolean formats = given.has("dateformat") || given.has("timestampformat");
            return TypeDetection.USUAL_TYPES.stream()
                    .sorted(Comparator.comparing(
                            type -> formats && type.kind() != Type.Kind.DATE && type.kind() != Type.Kind.TIMESTAMP))
                    .toList();
        }
        List<Type> types = new ArrayList<>(given.types("auto_type_candidates"));
        types.remove(Type.VARCHAR);
        types.sort(Comparator.comparing(Type::isFloatingPoint).thenComparing(Type::kind));
        return types;
    }

    private static int character(ReadOptions given, String name, int otherwise) {
        String text = given.text(name, "");
        require(text.matches("\\p{Graph}?"), name, "one ASCII character");
        return !given.has(name) ? otherwise : text.isEmpty() ? Syntax.NONE : text.charAt(0);
    }

    private static int number(ReadOptions given, String name, int otherwise) {
        String text = given.text(name, Integer.toString(otherwise));
        require(text.matches("\\d{1,18}"), name, "a whole number");
        return (int) Math.min(Integer.MAX_VALUE, Long.parseLong(text));
    }

    private static void require(boolean holds, String option, String what) {
        if (!holds) {
            throw new ReckonException(USAGE, "The option " + option + " of read_csv must be " + what + ".");
        }
    }
}
