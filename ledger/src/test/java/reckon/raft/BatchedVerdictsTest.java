package reckon.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.ledger.Command;
import reckon.ledger.Item;
import reckon.ledger.Reply;
import reckon.ledger.Reply.Verdict;

/** Forty items share a round, and each submission of one rests on lost output with a chance of 1%. */
class BatchedVerdictsTest {
    private static final int ITEMS = 40;
    private static final int TRIALS = Integer.getInteger("trials", 150);

    private final Random random = new Random(1);
    private TestCluster cluster;
    private String runId;
    private long attempts;
    private long rounds;

    @Test
    void separateVerdictsRepeatOnlyTheRejectedItems(@TempDir Path root) throws Exception {
        try (TestCluster started = new TestCluster(root, 3).found()) {
            cluster = started;
            double separate = meanSubmissions(false);
            double coupled = meanSubmissions(true);
            // In theory 40 / 0.99 = 40.4, and 40 / 0.99^40 = 59.8.
            assertThat(separate).isStrictlyBetween(40.0, 41.0);
            assertThat(coupled).isBetween(52.0, 68.0);
        }
    }

    private double meanSubmissions(boolean coupled) {
        attempts = 0;
        rounds = 0;
        for (int trial = 0; trial < TRIALS; trial++) {
            String key = coupled + " " + trial;
            runId = ((Reply.Admitted) cluster.commit(new Command.Admit(key, key, false, 0, 0, new byte[0])))
                    .run()
                    .id();
            List<String> open =
                    IntStream.range(0, ITEMS).mapToObj(i -> "item " + i).toList();
            while (!open.isEmpty()) {
                open = round(open, coupled);
            }
            cluster.commit(new Command.Cancel(key));
        }
        System.out.printf(
                "coupled=%s: %.2f submissions and %.2f rounds%n",
                coupled, (double) attempts / TRIALS, (double) rounds / TRIALS);
        return (double) attempts / TRIALS;
    }

    /** Returns the rejected items. In a coupled batch every item rests on the output of all of them. */
    private List<String> round(List<String> names, boolean coupled) {
        List<String> outputs = names.stream().map(_ -> "attempt " + attempts++).toList();
        List<String> lost =
                outputs.stream().filter(_ -> random.nextInt(100) == 0).toList();
        List<Item> items = IntStream.range(0, names.size())
                .mapToObj(i -> new Item(names.get(i), i, new byte[0], coupled ? outputs : List.of(outputs.get(i))))
                .toList();
        Reply reply = cluster.commitInTerm(term -> new Command.Agree(runId, term, 0, items, lost));
        rounds++;
        List<String> rejected = new ArrayList<>();
        for (int i = 0; i < names.size(); i++) {
            if (((Reply.Verdicts) reply).verdicts().get(i) != Verdict.ACCEPTED) {
                rejected.add(names.get(i));
            }
        }
        return rejected;
    }
}
