package reckon.input.pin;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import reckon.input.format.Layout;
import reckon.plan.Json;
import reckon.plan.Lists;
import reckon.plan.Pinning;
import reckon.plan.Source;

/**
 * What a scan needs of a table's file beside its bytes.
 *
 * @param constants SQL for the columns that the file lacks, by {@link Layout#keyOf key}
 */
public record TableExtras(
        SortedMap<String, String> constants, List<TableFile.Deletes> deletes, SharedDeletes.@Nullable Use shared) {
    public static final TableExtras NONE = new TableExtras(new TreeMap<>(), List.of(), null);

    public static TableExtras of(Source source, int file) {
        String json = source.pinning() instanceof Pinning.Snapshot table
                ? table.extras().get(file)
                : null;
        return json == null ? NONE : Json.TEXT.readValue(json, TableExtras.class);
    }

    public List<TableFile.Deletes> allDeletesIn(Source source) {
        return shared == null ? deletes : Lists.join(deletes, shared.in((Pinning.Snapshot) source.pinning()));
    }
}
