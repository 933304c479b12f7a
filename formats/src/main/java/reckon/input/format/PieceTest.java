package reckon.input.format;

import java.util.Optional;
import java.util.function.IntFunction;
import reckon.columns.Vector;

/** Whether a piece of a file may hold a row that the scan wants. */
public interface PieceTest {
    /** @param bounds by a column's position: its least and its greatest value in the piece, if they are known */
    boolean mayPass(IntFunction<Optional<Vector>> bounds);
}
