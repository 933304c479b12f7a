package reckon.iceberg.catalog;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import reckon.input.Parallel;
import reckon.input.pin.PublishedFile;
import reckon.input.published.PublishedColumns;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Type;
import reckon.warehouse.Warehouse;

/** Finds the NULL arrays of release 0.2.0, which no type shows. A leader looks once into each table that has a list. */
final class OldArrays {
    private static final int AT_ONCE = 4;

    private final Warehouse warehouse;
    private final String address;
    private final Map<List<String>, Optional<String>> columnByRunAndTable = new ConcurrentHashMap<>();

    OldArrays(Warehouse warehouse, String address) {
        this.warehouse = warehouse;
        this.address = address;
    }

    /** Throws {@link RefusedTable}. */
    void refuse(History history, String table, List<History.Share> shares) {
        List<History.Member> runs = shares.stream()
                .filter(share ->
                        hasList(history.layouts().get(share.part().layout()).row()))
                .map(History.Share::run)
                .toList();
        List<History.Member> unseen =
                Lists.filter(runs, run -> !columnByRunAndTable.containsKey(List.of(run.id(), table)));
        if (!unseen.isEmpty()) {
            lookInto(unseen, table);
        }
        for (History.Member run : runs) {
            columnByRunAndTable
                    .getOrDefault(List.of(run.id(), table), Optional.empty())
                    .ifPresent(column -> {
                        throw new RefusedTable(
                                ("The column %s of run '%s' has NULL arrays of an early release, after which Spark reads"
                                                + " elements in the wrong rows. Replace or retire that run.")
                                        .formatted(column, run.key()));
                    });
        }
    }

    private void lookInto(List<History.Member> runs, String table) {
        try (PublishedColumns columns = new PublishedColumns(address)) {
            var _ = Parallel.map(runs, AT_ONCE, run -> {
                columnByRunAndTable.put(
                        List.of(run.id(), table),
                        PublishedFile.allOf(warehouse, run.key(), run.id()).stream()
                                .filter(file ->
                                        History.fold(file.written().table()).equals(table))
                                .flatMap(file -> columns.withShiftedElements(file).stream())
                                .findFirst());
                return run;
            });
        } catch (ReckonException e) {
            // One run's lost file must not take the namespace's other tables and snapshots with it.
            throw e.kind() == ReckonException.Kind.DATA ? new RefusedTable(e.getMessage()) : e;
        }
    }

    private static boolean hasList(Type type) {
        return type.kind() == Type.Kind.LIST || type.children().stream().anyMatch(OldArrays::hasList);
    }
}
