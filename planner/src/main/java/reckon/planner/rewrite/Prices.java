package reckon.planner.rewrite;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import reckon.plan.Column;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.cost.Speed;
import reckon.planner.PlanOptions.Cluster;
import reckon.planner.estimate.Costs;
import reckon.planner.estimate.Estimator;

/** What parts of a pipeline add to a run before it is cut into stages: seconds, with work spread over all slots. */
public record Prices(List<Source> sources, Estimator estimator, Cluster cluster) {
    private static final double SIEVE_PROBE_SECONDS = 10e-9;
    /** A sieve adds two stages, and the scan behind it cannot start before their slowest task has ended. */
    private static final double SIEVE_WAIT_SECONDS = 5 * Costs.STAGE_SECONDS;
    /** The share of a worker's memory that a sieve may take. */
    private static final double SIEVE_MEMORY_SHARE = 0.15;

    /** With more, its bits pass too many others. */
    private static final double MOST_LISTED_KEYS = 8e6;

    private static final double HELD_MEMORY_SHARE = 0.25;

    /** Scanning once more what the operator needs for the given columns. */
    public double rescan(Rel rel, Collection<Column> columns) {
        if (rel instanceof Rel.Scan scan) {
            Source source = sources.get(scan.source());
            double seconds = Costs.scanSeconds(
                    source, scan.columns().stream().filter(columns::contains).toList());
            return (seconds + source.files().size() * Costs.FILE_OPEN_SECONDS) / cluster.slots();
        }
        Set<Column> needed = Liveness.needs(rel, new HashSet<>(columns));
        return rel.inputs().stream().mapToDouble(input -> rescan(input, needed)).sum();
    }

    /** Keeping all rows for a later stage. In memory that is no dearer than a scan's own decoding. */
    public double hold(Rel rel) {
        double bytesPerSlot = estimator.bytes(rel) / cluster.slots();
        return bytesPerSlot <= HELD_MEMORY_SHARE * (double) cluster.memoryBytesPerSlot()
                ? 0
                : bytesPerSlot / Speed.DISK.assumed();
    }

    /** Encoding rows for a later stage on their own worker, and decoding them there. */
    public double setAside(Rel rel) {
        return 2 * estimator.bytes(rel) * Costs.PACKED_SHARE / Speed.CODEC.assumed() / cluster.slots();
    }

    /** Sending rows by key and finding each one's key on arrival. */
    public double exchange(double rows, double rowBytes) {
        double perByte = (1 - 1.0 / cluster.workers()) / Speed.LINK.assumed() + 2 / Speed.CODEC.assumed();
        return rows * (Costs.BUILD_ROW_SECONDS + rowBytes * perByte) / cluster.slots();
    }

    public double exchange(Rel rel) {
        return exchange(estimator.rows(rel), estimator.rowBytes(rel));
    }

    /** Sending a sieve, and trying rows on it. */
    public double sieve(double bytes, double probedRows) {
        double workerMemoryBytes = (double) cluster.memoryBytesPerSlot()
                * Math.max(cluster.slots(), cluster.workers())
                / cluster.workers();
        return bytes > SIEVE_MEMORY_SHARE * workerMemoryBytes
                ? Double.POSITIVE_INFINITY
                : SIEVE_WAIT_SECONDS + broadcast(bytes) + probedRows * SIEVE_PROBE_SECONDS / cluster.slots();
    }

    /** The same for a sieve that gets its keys as they are. */
    public double listedSieve(double keyRows, double probedRows) {
        double bytes = keyRows * Long.BYTES;
        return keyRows > MOST_LISTED_KEYS || bytes > SIEVE_MEMORY_SHARE * (double) cluster.memoryBytesPerSlot()
                ? Double.POSITIVE_INFINITY
                : 2 * Costs.waitSeconds(cluster)
                        + broadcast(bytes * Costs.PACKED_SHARE)
                        + (keyRows + probedRows / cluster.slots()) * Costs.KEY_BIT_SECONDS;
    }

    /** The operator and all below it, apart from scans and sieves. */
    public double work(Rel rel) {
        if (rel.inputs().isEmpty()) {
            return 0;
        }
        Rel input = rel.inputs().getFirst();
        if (rel instanceof Rel.Sieve) {
            return work(input);
        }
        double seconds = estimator.rows(input) * Costs.rowSeconds(rel) / cluster.slots();
        if (rel instanceof Rel.Join join) {
            Rel right = join.right();
            double inPlace = broadcast(estimator.bytes(right)) + estimator.rows(right) * Costs.BUILD_ROW_SECONDS;
            seconds += exchange(right)
                    + Math.min(
                            exchange(input),
                            inPlace
                                    - Costs.sparedProbeSeconds(join, estimator.rows(input), estimator.rows(join))
                                            / cluster.slots());
        } else if (rel instanceof Rel.Aggregate) {
            seconds += exchange(
                    Math.min(estimator.rows(input), estimator.rows(rel) * cluster.slots()), estimator.rowBytes(rel));
        } else if (rel instanceof Rel.Dedup || rel instanceof Rel.Window) {
            seconds += exchange(input);
        }
        return seconds + rel.inputs().stream().mapToDouble(this::work).sum();
    }

    /** Every worker receives all of it, so more workers do not make it cheaper. */
    private double broadcast(double bytes) {
        return bytes / Costs.workerBytesPerSecond(cluster);
    }

    public static String text(double seconds) {
        return Double.isInfinite(seconds) ? "too large for a worker" : String.format(Locale.ROOT, "%.2f s", seconds);
    }
}
