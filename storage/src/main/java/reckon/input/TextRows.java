package reckon.input;

/** Rows whose columns are all text, and which know where they came from. */
interface TextRows extends FileRows {
    /** The line, from 1, of a row of the current window. It may be slow. */
    long lineOf(int row);
}
