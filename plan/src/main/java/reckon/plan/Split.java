package reckon.plan;

/** The pieces from {@code firstPiece} up to, but without, {@code endPiece} of one of a source's files, by index. */
public record Split(int file, int firstPiece, int endPiece) {}
