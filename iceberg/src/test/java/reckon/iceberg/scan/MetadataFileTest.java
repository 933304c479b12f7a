package reckon.iceberg.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.inmemory.InMemoryCatalog;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Type;

class MetadataFileTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {"[1]; 1", "[1, 2]; 4"})
    void onlyATransformOfOneColumnRulesFilesOut(String sources, int opened) throws IOException {
        try (InMemoryCatalog catalog = new InMemoryCatalog()) {
            Table written = inFourBuckets(catalog);
            String json = TableMetadataParser.toJson(
                    ((BaseTable) written).operations().current());
            assertThat(json.split("\"source-id\":1"))
                    .as("in the partitions and the order")
                    .hasSize(3);
            ByteArrayOutputStream packed = new ByteArrayOutputStream();
            try (OutputStream out = new GZIPOutputStream(packed)) {
                out.write(json.replace("\"source-id\":1", "\"source-ids\":" + sources)
                        .getBytes(UTF_8));
            }

            TableMetadata metadata = MetadataFile.parse("v2.gz.metadata.json", packed.toByteArray());
            Table table = new BaseTable(new StaticTableOperations(metadata, written.io(), null), "events");
            Expr filter = new Expr.Compare(
                    Expr.Comparison.EQUAL, new Column(0, "id", Type.BIGINT).ref(), new Expr.Literal(Type.BIGINT, "7"));
            assertThat(new TableSnapshot(
                                    "db/events",
                                    "v2",
                                    List.of(),
                                    table.newScan(),
                                    new Locations("/lake", "/lake", ""),
                                    _ -> {})
                            .files(filter))
                    .hasSize(opened);
        }
    }

    private static Table inFourBuckets(InMemoryCatalog catalog) {
        catalog.initialize("lake", Map.of());
        catalog.createNamespace(Namespace.of("db"));
        Schema schema = new Schema(
                Types.NestedField.optional(1, "id", Types.LongType.get()),
                Types.NestedField.optional(2, "cents", Types.LongType.get()));
        Table table = catalog.createTable(
                TableIdentifier.of("db", "events"),
                schema,
                PartitionSpec.builderFor(schema).bucket("id", 4).build(),
                Map.of("format-version", "3"));
        table.replaceSortOrder().asc("id").commit();
        for (int bucket = 0; bucket < 4; bucket++) {
            table.newFastAppend()
                    .appendFile(DataFiles.builder(table.spec())
                            .withPath("/lake/" + bucket + ".parquet")
                            .withPartitionPath("id_bucket=" + bucket)
                            .withFileSizeInBytes(9)
                            .withRecordCount(2)
                            .build())
                    .commit();
        }
        return table;
    }
}
