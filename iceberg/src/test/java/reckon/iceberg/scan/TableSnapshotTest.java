package reckon.iceberg.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.inmemory.InMemoryCatalog;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import reckon.plan.Expr;

class TableSnapshotTest {
    /** Each file meets the deletes of its own commit and of all later ones, which makes 4 + 3 + 2 + 1 pairs. */
    @Test
    void aScanBeyondItsLimitsIsRefusedByName() throws IOException {
        try (InMemoryCatalog catalog = new InMemoryCatalog()) {
            catalog.initialize("lake", Map.of());
            catalog.createNamespace(Namespace.of("db"));
            Table table = catalog.createTable(
                    TableIdentifier.of("db", "events"),
                    new Schema(Types.NestedField.optional(1, "id", Types.LongType.get())));
            for (int commit = 0; commit < 4; commit++) {
                table.newRowDelta()
                        .addRows(DataFiles.builder(table.spec())
                                .withPath("/lake/rows-" + commit + ".parquet")
                                .withFileSizeInBytes(9)
                                .withRecordCount(2)
                                .build())
                        .addDeletes(FileMetadata.deleteFileBuilder(table.spec())
                                .ofPositionDeletes()
                                .withPath("/lake/deletes-" + commit + ".parquet")
                                .withFileSizeInBytes(9)
                                .withRecordCount(1)
                                .build())
                        .commit();
            }
            TableSnapshot snapshot = new TableSnapshot(
                    "db/events", "v1.json", List.of(), table.newScan(), new Locations("/lake", "/lake", ""), _ -> {});
            assertThat(snapshot.files(Expr.Literal.TRUE, 4, 10)).hasSize(4);
            assertThatThrownBy(() -> snapshot.files(Expr.Literal.TRUE, 3, 10))
                    .hasMessageContainingAll("v1.json", "3 data files");
            assertThatThrownBy(() -> snapshot.files(Expr.Literal.TRUE, 4, 9))
                    .hasMessageContainingAll("v1.json", "9 pairs");
        }
    }

    @Test
    void fewerFilesAreAllowedIfTheirPathsAreLong() throws IOException {
        try (InMemoryCatalog catalog = new InMemoryCatalog()) {
            catalog.initialize("lake", Map.of());
            catalog.createNamespace(Namespace.of("db"));
            Table table = catalog.createTable(
                    TableIdentifier.of("db", "events"),
                    new Schema(Types.NestedField.optional(1, "id", Types.LongType.get())));
            assertThat(withLongPaths(table, 0, 2700).files(Expr.Literal.TRUE)).hasSize(2700);
            assertThatThrownBy(() -> withLongPaths(table, 2700, 2701).files(Expr.Literal.TRUE))
                    .hasMessageContainingAll("v1.json", "270000000 characters");
        }
    }

    private static TableSnapshot withLongPaths(Table table, int first, int end) {
        var append = table.newFastAppend();
        for (int file = first; file < end; file++) {
            append.appendFile(DataFiles.builder(table.spec())
                    .withPath("/lake/%099992d.parquet".formatted(file))
                    .withFileSizeInBytes(9)
                    .withRecordCount(2)
                    .build());
        }
        append.commit();
        return new TableSnapshot(
                "db/events", "v1.json", List.of(), table.newScan(), new Locations("/lake", "/lake", ""), _ -> {});
    }
}
