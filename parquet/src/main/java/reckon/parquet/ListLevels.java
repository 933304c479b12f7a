package reckon.parquet;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;

/**
 * The levels of one leaf of a column. For a NULL array DuckDB writes as many entries as for a full one, which the
 * format forbids, and other readers then take the later elements for other rows'.
 *
 * @param elements for each list around the leaf, outermost first, the definition level from which it has an element
 */
public record ListLevels(List<Integer> elements, int greatest) {
    private static final int REQUIRED = 0;
    private static final int REPEATED = 2;

    /** Whether no entry continues a list that is NULL or empty. It reads all pages of the column's lists. */
    public static boolean areSound(RandomAccess file, Footer footer, ParquetColumn column) {
        List<ListLevels> leaves = new ArrayList<>();
        Thrift schema = new Thrift(footer.schema().array(), footer.schema().capacity());
        var _ = schema.list();
        addLeaves(schema, null, leaves);
        Workspace workspace = Workspace.acquire();
        try {
            return footer.groups().stream()
                    .allMatch(group -> IntStream.range(0, column.leaves().size())
                            .allMatch(leaf -> leaves.get(column.firstLeaf() + leaf)
                                    .fit(file, group.chunksOf(column).get(leaf), workspace)));
        } finally {
            workspace.release();
        }
    }

    /** @param outer null for the schema's root */
    private static void addLeaves(Thrift schema, @Nullable ListLevels outer, List<ListLevels> leaves) {
        int repetition = REQUIRED;
        int children = 0;
        for (int id = schema.field(0); id != 0; id = schema.field(id)) {
            switch (id) {
                case 3 -> repetition = schema.integer();
                case 5 -> children = schema.integer();
                default -> schema.skip();
            }
        }
        ListLevels own = outer == null ? new ListLevels(List.of(), 0) : outer.within(repetition);
        if (children == 0) {
            leaves.add(own);
        }
        for (int child = 0; child < children; child++) {
            addLeaves(schema, own, leaves);
        }
    }

    private ListLevels within(int repetition) {
        return repetition == REQUIRED
                ? this
                : new ListLevels(
                        repetition == REPEATED ? Lists.join(elements, List.of(greatest + 1)) : elements, greatest + 1);
    }

    private boolean fit(RandomAccess file, Footer.Chunk chunk, Workspace workspace) {
        PageReader pages = new PageReader(file, chunk, workspace);
        for (long left = elements.isEmpty() ? 0 : chunk.values(); left > 0; ) {
            PageHeader header = pages.nextHeader();
            if (header.type == PageHeader.DATA) {
                ByteCursor body = pages.body(header, false);
                int[] repetitions = read(body, elements.size(), header.values);
                int[] definitions = read(body, greatest, header.values);
                workspace.giveBack(body.bytes);
                if (IntStream.range(0, header.values)
                        .anyMatch(at -> repetitions[at] > 0 && definitions[at] < elements.get(repetitions[at] - 1))) {
                    return false;
                }
                left -= header.values;
            }
        }
        return true;
    }

    private static int[] read(ByteCursor body, int most, int count) {
        int[] levels = new int[count];
        new Runs(body.slice(body.littleEndianInt()), Integer.SIZE - Integer.numberOfLeadingZeros(most), count)
                .gather(new Picks(IntStream.range(0, count).toArray(), 0, count, 0), levels, 0);
        return levels;
    }
}
