package reckon.columns;

import java.util.List;
import reckon.plan.Type;

/** The task's DuckDB, for readers that leave a file to it. */
public interface Queries {
    /** Streams the result of a query whose columns have exactly these types. Several may be open at once. */
    BatchStream query(String sql, List<Type> types);
}
