package reckon.acceptance.lake;

import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;

/** All cases that need Spark, which takes long to start. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("LakeTest")
@Order(0)
class LakeTest {
    @RegisterExtension
    static final Lake LAKE = new Lake();

    @Nested
    class Nights extends ServedNightsCases {}

    @Nested
    class Partitions extends PartitionedCases {}

    @Nested
    class Polling extends PollingCases {}

    @Nested
    class Scans extends ScanCases {}

    @Nested
    class PartitionDeletes extends PartitionDeletesCases {}

    @Nested
    class Snapshots extends PinnedSnapshotCases {}

    @Nested
    class OpenRuns extends OpenRunCases {}

    @Nested
    class Indexes extends IndexCases {}

    @Nested
    class Types extends ServedTypesCases {}
}
