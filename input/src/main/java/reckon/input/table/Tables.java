package reckon.input.table;

import java.util.List;
import java.util.Map;
import reckon.input.pin.TableFile;
import reckon.plan.Expr;

/** Reads the metadata of tables for one admission. Its calls block. */
public interface Tables {
    /** One version of a table. */
    interface Snapshot {
        /** What the pipeline calls the table, with its catalog. */
        String name();

        /** The file that settles which version it is. */
        String metadataFile();

        List<TableField> fields();

        /** At least those with a row that passes. The filter's columns stand for the fields of the same name. */
        List<TableFile> files(Expr filter);
    }

    /** @param options the call's named arguments, as text */
    Snapshot open(String name, Map<String, String> options, TableStore store);
}
