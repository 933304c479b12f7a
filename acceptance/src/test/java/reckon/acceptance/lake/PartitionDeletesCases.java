package reckon.acceptance.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.lake.LakeTest.LAKE;

import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import reckon.iceberg.scan.IcebergTables;
import reckon.input.catalog.Catalog;
import reckon.input.site.LocalSite;
import reckon.plan.Expr;
import reckon.plan.Source;
import reckon.plan.SourceSpec;

abstract class PartitionDeletesCases {
    @Test
    void deletesOfAWholePartitionAreListedOnceInAPlan() {
        ScanCases.spark("shared_deletes", """
                CREATE TABLE @ (id BIGINT, route INT) PARTITIONED BY (route) TBLPROPERTIES ('format-version' = '2',
                'write.delete.mode' = 'merge-on-read', 'write.delete.granularity' = 'partition', 'write.distribution-mode' = 'none',
                'write.target-file-size-bytes' = '1', 'write.delete.distribution-mode' = 'none', 'read.split.target-size' = '8388608');
                INSERT INTO @ SELECT id, id DIV 40000 FROM range(0, 80000, 1, 2);
                DELETE FROM @ WHERE id % 1000 = 7;
                INSERT INTO @ SELECT id, 0 FROM range(80000, 82000, 1, 1);
                DELETE FROM @ WHERE id % 20000 = 8""");
        String totals = "SELECT route, count(*) AS n, CAST(sum(id) AS BIGINT) AS s FROM %s GROUP BY route";
        LAKE.folder
                .run(
                        "shared-deletes",
                        "CREATE TABLE route_totals AS " + totals.formatted("iceberg_scan('db/shared_deletes')"),
                        LAKE.tables())
                .expect(0);
        assertThat(LAKE.rowsOf(LAKE.folder.filesOf(List.of("shared-deletes")), "route_totals"))
                .isNotEmpty()
                .isEqualTo(LAKE.readers.spark(totals.formatted("lake.db.shared_deletes")));
        try (LocalSite site = new LocalSite();
                Catalog catalog = Catalog.shared(site, LAKE.tables().toString(), "")) {
            catalog.readTablesWith(new IcebergTables(Optional::empty));
            Source source = catalog.pin(new SourceSpec.Table("db/shared_deletes", new TreeMap<>()), Expr.Literal.TRUE);
            assertThat(source.files()).hasSizeGreaterThan(120);
            assertThat(source.pinning().toString().length())
                    .isLessThan(1000 * source.files().size());
        }
    }
}
