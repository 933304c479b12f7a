package reckon.input.json;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import reckon.input.format.Dialect;
import reckon.input.format.Layout;
import reckon.input.format.ReadOptions;
import reckon.input.text.DayOrder;
import reckon.input.text.PointDoubt;
import reckon.input.text.Spelling;
import reckon.plan.Lists;
import reckon.plan.ReckonException;

/** What the options say. No file has a say, so all of a source's files are read alike. */
public record JsonDialect(
        List<Layout.Field> columns, String dateFormat, String timestampFormat, Rejects rejects, RequiredKeys keys)
        implements Dialect {
    static final String AS_LINES =
            "read_json reads JSON lines, with one object on each line. For an array, jq -c '.[]' writes those";

    /** The plans of earlier releases have no keys. */
    public JsonDialect {
        keys = Objects.requireNonNullElse(keys, RequiredKeys.NONE);
    }

    /** What a scan does with a bad record. */
    public enum Rejects {
        FAIL,
        SKIP,
        /** The bad records are the scan's rows. */
        LIST
    }

    static JsonDialect of(Layout layout) {
        return (JsonDialect) layout.dialect();
    }

    static JsonDialect of(ReadOptions options) {
        if (!options.has("columns")) {
            throw new ReckonException(
                    USAGE,
                    "read_json guesses no types. Declare the keys to read, as in read_json('"
                            + options.spec().globs().getFirst()
                            + "', columns = {id: 'BIGINT', amount: 'DECIMAL(18,2)'}).");
        }
        if (!Set.of("auto", "newline_delimited", "nd").contains(options.text("format", "auto"))) {
            throw new ReckonException(USAGE, "This format is not supported. " + AS_LINES + ".");
        }
        List<Layout.Field> columns =
                Lists.map(options.fields("columns"), field -> new Layout.Field(field.name(), field.type()));
        return new JsonDialect(
                columns,
                options.text("dateformat", ""),
                options.text("timestampformat", ""),
                options.flag("store_rejects", false) ? Rejects.SKIP : Rejects.FAIL,
                RequiredKeys.of(options, columns));
    }

    /** Which rows are rejects must depend neither on what is read, nor on whether the run is made again. */
    @Override
    public JsonDialect forBilling(Set<String> read) {
        RequiredKeys required = keys.requiring(
                columns,
                path -> rejects != Rejects.FAIL || read.stream().anyMatch(key -> holds(key, path) || holds(path, key)));
        return new JsonDialect(columns, dateFormat, timestampFormat, rejects, required);
    }

    private static boolean holds(String outer, String path) {
        return (path + ".").startsWith(outer + ".");
    }

    List<String> names() {
        return Lists.map(columns, Layout.Field::name);
    }

    Spelling spelling() {
        return new Spelling('.', "", dateFormat, timestampFormat, DayOrder.UNKNOWN, PointDoubt.NONE);
    }

    JsonDialect listingRejects() {
        return new JsonDialect(columns, dateFormat, timestampFormat, Rejects.LIST, keys);
    }
}
