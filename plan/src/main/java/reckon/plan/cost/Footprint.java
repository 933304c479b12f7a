package reckon.plan.cost;

/** What operators need of a slot's memory. Tasks count by it, and the planner sizes their partitions by it. */
public final class Footprint {
    /** Of the memory that the planner is told a slot has, at least this much is for one task's operators. */
    public static final double OPERATORS_SHARE = 0.2;

    /** About so much is for blocks. */
    public static final double BLOCKS_SHARE = 0.15;

    /** A sort's order, and two numbers to sort by. */
    public static final int SORTING_BYTES_PER_ROW = Integer.BYTES + 2 * Long.BYTES;

    /** While the arrays of a table of groups double, the old and the new exist at once. */
    public static final double GROWING_TABLE = 2.5;

    /** Two slots of the table, and the count of the group's rows. */
    public static final int TABLE_BYTES_PER_GROUP = 3 * Long.BYTES;

    /** With its offset. A sort copies shorter texts in bulk, and refers to the others. */
    public static final int LONG_TEXT_BYTES = 32;

    /** The largest partition has about this many times the mean. */
    private static final double UNEVEN = 1.25;

    private Footprint() {}

    /**
     * One column at a time is copied; half of the rows' size allows for a wide one. Frames keep a copy of their arguments.
     *
     * @param carriedBytes of the long texts that are only taken along, and are never copied all at once
     */
    public static long ofSort(long rows, long copiedBytes, long carriedBytes, boolean hasFrames) {
        return copiedBytes * (hasFrames ? 4 : 3) / 2 + carriedBytes + SORTING_BYTES_PER_ROW * rows;
    }

    /** The memory of all slots together, if an operator would need so much for all rows and no partition is to spill. */
    public static double ofSlots(double operatorBytes) {
        return UNEVEN * operatorBytes / OPERATORS_SHARE;
    }
}
