package reckon.input.avro;

import java.util.ArrayList;
import java.util.List;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.input.format.FileRows;
import reckon.input.format.StoredColumn;
import reckon.plan.Lists;

/** The wanted columns of some blocks. The others are passed over. */
final class AvroRows implements FileRows {
    private static final int ROWS_A_STEP = 256;
    private static final int WINDOW_BYTES = 8 << 20;

    private final Container container;
    private final ValueReader record;
    /** One for each wanted position. */
    private final List<Values> values = new ArrayList<>();

    private final List<Integer> places;
    private List<Vector> window = List.of();
    private int windowRows;

    AvroRows(Container container, List<StoredColumn> wanted) {
        this.container = container;
        List<ValueReader> readers = new ArrayList<>();
        List<Integer> positions = new ArrayList<>();
        for (AvroTypes.Column own : AvroTypes.columnsOf(container.schema())) {
            int position = readers.size();
            List<StoredColumn> uses = Lists.filter(wanted, column -> column.position() == position);
            if (uses.isEmpty()) {
                readers.add(ValueReader.skipping(own.schema()));
            } else {
                positions.add(position);
                values.add(new Values(own.name(), uses.getFirst().type()));
                readers.add(ValueReader.of(own.schema(), values.getLast(), container.calendar()));
            }
        }
        record = ValueReader.inTurn(readers);
        places = Lists.map(wanted, column -> positions.indexOf(column.position()));
    }

    @Override
    public int advance(int maxRows) {
        windowRows = 0;
        int more;
        do {
            more = container.read(Math.min(ROWS_A_STEP, maxRows - windowRows), record);
            windowRows += more;
        } while (more > 0 && values.stream().mapToLong(Values::bytes).sum() < WINDOW_BYTES);
        window = Lists.map(values, Values::take);
        return windowRows;
    }

    @Override
    public Vector read(int column, int[] rows, int count) {
        Vector all = window.get(places.get(column));
        return count == windowRows ? all : Vectors.gather(all, rows, count);
    }
}
