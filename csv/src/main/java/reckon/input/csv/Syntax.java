package reckon.input.csv;

/**
 * How a file marks off its records and fields.
 *
 * @param quote like {@code escape} and {@code comment} an ASCII character, or {@link #NONE}
 * @param carriageReturns whether lines end in those alone
 * @param trims whether spaces around a field without quotes are padding
 */
public record Syntax(
        String delimiter,
        int quote,
        int escape,
        int comment,
        int maxLineBytes,
        boolean carriageReturns,
        boolean trims) {
    /** Equal to no byte. */
    static final int NONE = 256;

    Syntax with(String otherDelimiter, boolean otherLineEnds, boolean otherTrims) {
        return new Syntax(otherDelimiter, quote, escape, comment, maxLineBytes, otherLineEnds, otherTrims);
    }

    byte lineEnd() {
        return (byte) (carriageReturns ? '\r' : '\n');
    }
}
