package reckon.audit;

import java.util.List;
import java.util.stream.IntStream;

/** Shards that have the same role: {@code size} of them, from the index {@code first} on. */
record Group(int first, int size) {
    static final Group LEADER = only(0);

    static Group only(int shard) {
        return new Group(shard, 1);
    }

    boolean has(Shard shard) {
        return shard.index() >= first && shard.index() < first + size;
    }

    List<Integer> members() {
        return IntStream.range(first, first + size).boxed().toList();
    }
}
