package reckon.protocol;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.protocol.RunShape.Peer;

/**
 * A roster in rows and columns, so that any worker reaches any other in two hops: along its row, then down a column.
 * Rows are made of whole machines where that keeps them about even, and then the first hop stays on the machine.
 */
public final class Grid {
    /** @param place in the roster */
    public record Cell(int place, int row, int column) {}

    private final List<List<Peer>> rows;
    private final Map<String, Cell> cells = new HashMap<>();

    public Grid(List<Peer> roster) {
        this(roster, roster.size());
    }

    /**
     * A new grid would give every worker new neighbours, and a handshake with each. So workers that came after the founders
     * only lengthen the rows, until the roster has doubled.
     */
    public Grid(List<Peer> roster, int founders) {
        int laidOut = founders * Integer.highestOneBit(roster.size() / founders);
        rows = rowsOf(roster.subList(0, laidOut));
        for (int place = laidOut; place < roster.size(); place++) {
            rows.get(place % rows.size()).add(roster.get(place));
        }
        Map<String, Integer> places = new HashMap<>();
        roster.forEach(peer -> places.put(peer.address(), places.size()));
        for (int row = 0; row < rows.size(); row++) {
            for (int column = 0; column < rows.get(row).size(); column++) {
                String address = rows.get(row).get(column).address();
                cells.put(address, new Cell(places.getOrDefault(address, -1), row, column));
            }
        }
    }

    /** The same workers make the same grid, in whatever order they have joined, so that their links stay of use. */
    private static List<List<Peer>> rowsOf(List<Peer> roster) {
        List<Peer> peers = roster.stream()
                .sorted(Comparator.comparing(Peer::machine).thenComparing(Peer::address))
                .toList();
        double side = Math.sqrt(peers.size());
        long machines = peers.stream().map(Peer::machine).distinct().count();
        boolean machinesAreRows = machines > Math.max(1, side / 3) && machines < Math.min(2 * side, peers.size());
        int count = (int) (machinesAreRows ? machines : Math.round(side));
        List<List<Peer>> rows = new ArrayList<>();
        for (int row = 0, start = 0; row < count; row++) {
            int end = machineEndNear(peers, (row + 1) * peers.size() / count, peers.size() / count / 4);
            List<Peer> members = new ArrayList<>(peers.subList(start, end));
            // The machines' first workers are the homes of a narrow stage, and must not all share a column.
            Collections.rotate(members, row);
            rows.add(members);
            start = end;
        }
        return rows;
    }

    private static int machineEndNear(List<Peer> peers, int even, int reach) {
        return IntStream.rangeClosed(0, reach)
                .flatMap(distance -> IntStream.of(even - distance, even + distance))
                .filter(end -> end == peers.size()
                        || !peers.get(end - 1).machine().equals(peers.get(end).machine()))
                .findFirst()
                .orElse(even);
    }

    /** False for a worker that is not in the roster yet. */
    public boolean has(String address) {
        return cells.containsKey(address);
    }

    public Cell cellOf(String address) {
        Cell cell = cells.get(address);
        if (cell == null) {
            throw new IllegalArgumentException(address + " is not in the roster");
        }
        return cell;
    }

    public int rowCount() {
        return rows.size();
    }

    public List<Peer> row(int row) {
        return rows.get(row);
    }

    /** One worker of each row. Where a row has none in the column that may be used, the next one stands in. */
    public List<Peer> column(int column, Predicate<String> unusable) {
        return rows.stream()
                .map(row -> IntStream.range(0, row.size())
                        .mapToObj(step -> row.get((column + step) % row.size()))
                        .filter(peer -> !unusable.test(peer.address()))
                        .findFirst()
                        .orElse(row.getFirst()))
                .toList();
    }

    /** The corner in the sender's row, or else the other corner, or else the receiver itself. */
    public String nextHop(String from, String to, Predicate<String> unusable) {
        Cell sender = cells.get(from);
        Cell receiver = cells.get(to);
        if (sender == null || receiver == null || sender.row() == receiver.row()) {
            return to;
        }
        String near = corner(sender.row(), receiver);
        if (near.equals(from)) {
            return to;
        }
        if (!unusable.test(near)) {
            return near;
        }
        String far = corner(receiver.row(), sender);
        return unusable.test(far) ? to : far;
    }

    /** The workers of a short row share the columns that it lacks. */
    private String corner(int row, Cell other) {
        List<Peer> members = rows.get(row);
        int column = other.column() < members.size() ? other.column() : other.column() + other.row();
        return members.get(column % members.size()).address();
    }

    /** The others of a worker's row and column. */
    public List<String> neighbours(String address) {
        Cell cell = cellOf(address);
        Stream<String> column = IntStream.range(0, rows.size()).mapToObj(row -> corner(row, cell));
        return Stream.concat(rows.get(cell.row()).stream().map(Peer::address), column)
                .filter(other -> !other.equals(address))
                .toList();
    }
}
