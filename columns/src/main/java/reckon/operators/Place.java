package reckon.operators;

/** Walks over sorted rows, and knows where the current one stands in its partition and among its peers. */
final class Place {
    private final boolean[] startsPartition;
    private final boolean[] startsPeers;
    private int row = -1;
    private int partitionStart;
    private int partitionEnd;
    private int peersStart;
    private int peersEnd;
    private int denseRank;

    /** The start of a partition is also a start of peers. */
    Place(boolean[] startsPartition, boolean[] startsPeers) {
        this.startsPartition = startsPartition;
        this.startsPeers = startsPeers;
    }

    /** The ranking of each of the next rows. */
    long[] rankNext(Ranking ranking, int count) {
        long[] values = new long[count];
        for (int i = 0; i < count; i++) {
            advance();
            values[i] = ranking.at(this);
        }
        return values;
    }

    long size() {
        return (long) partitionEnd - partitionStart;
    }

    long rowNumber() {
        return row - partitionStart + 1L;
    }

    long rank() {
        return peersStart - partitionStart + 1L;
    }

    long denseRank() {
        return denseRank;
    }

    long lastPeerNumber() {
        return (long) peersEnd - partitionStart;
    }

    private void advance() {
        row++;
        if (row == partitionEnd) {
            partitionStart = row;
            partitionEnd = nextStart(startsPartition);
            denseRank = 0;
        }
        if (row == peersEnd) {
            peersStart = row;
            peersEnd = nextStart(startsPeers);
            denseRank++;
        }
    }

    private int nextStart(boolean[] starts) {
        int next = row + 1;
        while (next < starts.length && !starts[next]) {
            next++;
        }
        return next;
    }
}
