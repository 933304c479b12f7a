package reckon.input.text;

/**
 * How some texts write numbers and times.
 *
 * @param thousands what may stand between groups of three digits, or empty
 * @param dateFormat as for strptime, or empty
 * @param order how to read {@code 01/02/2027} where there is no format
 */
public record Spelling(
        char point, String thousands, String dateFormat, String timestampFormat, DayOrder order, PointDoubt doubt) {
    public static final Spelling PLAIN = new Spelling('.', "", "", "", DayOrder.UNKNOWN, PointDoubt.NONE);

    public Spelling with(DayOrder otherOrder, PointDoubt otherDoubt) {
        return new Spelling(point, thousands, dateFormat, timestampFormat, otherOrder, otherDoubt);
    }
}
