package reckon.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A pipeline's {@code CREATE UNIQUE INDEX}.
 *
 * @param name in lower case
 * @param table the one that it is on
 * @param output the published table that it is on; null for a temporary one
 * @param constantKeys its keys as in {@code Claims.constantKeys}, if the table reads only variables; else null, and the
 *     workers write them
 */
public record UniqueIndex(
        String name,
        List<KeyColumn> columns,
        String table,
        @Nullable String output,
        @Nullable List<List<String>> constantKeys) {}
