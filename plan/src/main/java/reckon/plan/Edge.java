package reckon.plan;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/**
 * Rows on their way from the tasks of one stage to those of one or more others. Task {@code i} of a consumer reads
 * partition {@code i}, or the only partition of a broadcast.
 *
 * @param bytes the estimated size of all blocks, each counted once
 */
public record Edge(
        int id, int producer, List<Column> columns, Routing routing, int partitions, Mode mode, long rows, long bytes) {
    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
    public sealed interface Routing {
        /** By a hash of the keys. With one partition this gathers all rows, and needs no keys. */
        record Hash(List<Column> keys) implements Routing {}

        /** To the partition that an INTEGER column names. */
        record Direct(Column partition) implements Routing {}

        /** From task {@code i} to partition {@code i} alone, so the rows need not leave their worker. */
        record Forward() implements Routing {}

        /** One partition, read by every consumer task. */
        record Broadcast() implements Routing {
            /** It travels down a tree of workers, each of which passes it on to this many. */
            public static final int FAN_OUT = 8;

            /** As estimated. Each worker in the tree sends it all to several others, one after another. */
            private static final long MOST_SHARED_BYTES = 8 << 20;
            /** A larger block is worth messages of its own. */
            private static final long MOST_SHARED_BLOCK_BYTES = 32 << 10;

            /** Whether the producers' blocks are so small that they travel together, and not each down its own tree. */
            public static boolean sharesOneTree(double bytes, int producers) {
                return bytes <= (double) Math.min(MOST_SHARED_BYTES, producers * MOST_SHARED_BLOCK_BYTES);
            }
        }

        /** The columns that decide where a row goes. */
        default List<Column> columns() {
            return switch (this) {
                case Hash hash -> hash.keys();
                case Direct direct -> List.of(direct.partition());
                case Forward _, Broadcast _ -> List.of();
            };
        }
    }

    public enum Mode {
        /** Blocks go to their consumer's worker, and the producer forgets them. */
        STREAM,
        /** The producer keeps them too. */
        KEEP,
        /** They are also synced to the disk of another machine before the task counts as done. */
        DURABLE
    }

    public Edge withMode(Mode newMode) {
        return new Edge(id, producer, columns, routing, partitions, newMode, rows, bytes);
    }
}
