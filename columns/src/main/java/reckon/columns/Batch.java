package reckon.columns;

import java.util.List;

/** Any number of rows, as one vector a column. Whoever holds a batch knows its columns' types. The vectors may be {@link Deferred}. */
public record Batch(int rows, List<Vector> vectors) {
    public Vector vector(int position) {
        return vectors.get(position);
    }
}
