package reckon.exchange;

import reckon.protocol.RunShape;

/**
 * Tells early whether a worker's share of an edge will fit in its memory. Each task is given an even part of that memory, and
 * what the tasks before it have left or overdrawn. So one large task among small ones sends nothing to the disk.
 */
final class BlockRoom {
    private final long memoryBytes;
    private final double[] leftBytes;

    BlockRoom(long memoryBytes, int edges) {
        this.memoryBytes = memoryBytes;
        this.leftBytes = new double[edges];
    }

    /** What the next task may send before the edge counts as large. It may be negative. */
    double forTask(int edge, RunShape shape) {
        return Math.min((double) memoryBytes, leftBytes[edge] + evenPart(edge, shape));
    }

    boolean isOverdrawn(int edge) {
        return leftBytes[edge] < 0;
    }

    void charge(int edge, long sentBytes, RunShape shape) {
        leftBytes[edge] += evenPart(edge, shape) - (double) sentBytes;
    }

    private double evenPart(int edge, RunShape shape) {
        int workers = Math.max(1, shape.roster().size() - shape.avoided().size());
        int tasks = shape.stages().get(shape.edges().get(edge).producer()).tasks();
        return (double) memoryBytes / Math.max(1, (double) tasks / workers);
    }
}
