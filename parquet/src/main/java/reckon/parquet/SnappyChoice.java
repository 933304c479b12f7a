package reckon.parquet;

/**
 * Whether a thread decodes one kind of page by the lists of {@link SnappyMoves} or by {@link SnappySteps}. Both give the same
 * bytes. Which is faster depends on the processor, on what shares its core, and on the data, so now and then each is timed on
 * a part of a real page.
 */
final class SnappyChoice {
    static final int TIMED_BYTES = 24 << 10;

    /** A single heat may be lost to an interruption. */
    private static final int MOST_LEAD = 4;

    private static final int LOOKS_A_HEAT_IN_DOUBT = 8;
    private static final int LOOKS_A_HEAT = 128;

    private int leadOfLists = 1;
    private int looks;

    boolean favoursLists() {
        return leadOfLists > 0;
    }

    /** Asked once for each part of a page that is long enough for a heat. */
    boolean isHeatDue() {
        return ++looks >= (Math.abs(leadOfLists) == MOST_LEAD ? LOOKS_A_HEAT : LOOKS_A_HEAT_IN_DOUBT);
    }

    void record(boolean listsWon) {
        leadOfLists = Math.clamp(leadOfLists + (listsWon ? 1L : -1L), -MOST_LEAD, MOST_LEAD);
        looks = 0;
    }
}
