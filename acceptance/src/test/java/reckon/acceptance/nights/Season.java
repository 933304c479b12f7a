package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.cluster.RunningCluster.table;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.acceptance.cluster.RunningCluster;
import tools.jackson.databind.JsonNode;

/** One seed's submissions to a cluster, each held against the {@link Rules}. */
final class Season {
    static final int SUBMISSIONS = 50;

    private static final List<Set<Claim>> INDEXES =
            List.of(Set.of(Claim.IDS), Set.of(Claim.DAY), Set.of(Claim.IDS, Claim.DAY), Set.of(Claim.IDS));

    /** How often each thing has happened. */
    final Map<String, Integer> counts = new TreeMap<>();

    private final Office office;
    private final Random random;
    private final String columns;
    private final Function<Bill, Bill> onItsWay;
    private final Map<Bill, String> folders = new HashMap<>();
    private final Set<String> retired = new HashSet<>();
    private final List<String> story = new ArrayList<>();
    private Rules rules;

    /** @param rows the published numbers and ids, or null if it was not published */
    private record Answer(Bill bill, @Nullable List<String> rows, boolean refused, String error) {}

    /** @param onItsWay what becomes of a submission after the rules have seen it */
    Season(Office office, int seed, Function<Bill, Bill> onItsWay) {
        this.office = office;
        this.onItsWay = onItsWay;
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        rules = new Rules(INDEXES.get(seed % INDEXES.size()), List.of());
        columns = List.of("id", "code", "depot, serial").get(seed % 3);
    }

    void play() {
        Clerk clerk = new Clerk(random);
        for (int night = random.nextInt(4); night > 0; night--) {
            submit(List.of(clerk.undeclared()));
        }
        Bill first = clerk.nextNight();
        if (!rules.runs().isEmpty()) {
            office.adoptRuns(sql(first), "k*").expect(0);
        }
        submit(List.of(first));
        while (counts.getOrDefault("submissions", 0) < SUBMISSIONS) {
            submit(clerk.next(rules));
            String key =
                    rules.runs().get(random.nextInt(rules.runs().size())).bill().key();
            if (random.nextInt(10) == 0 && retired.add(key)) {
                story.add("retire " + key);
                office.retire(key);
                count("retirements");
            }
        }
        checkWhatStands();
    }

    private void submit(List<Bill> bills) {
        bills.forEach(this::deliver);
        List<CompletableFuture<Answer>> racing = bills.stream()
                .map(bill -> CompletableFuture.supplyAsync(() -> ask(bill), Thread::startVirtualThread))
                .toList();
        List<Answer> answers = racing.stream().map(CompletableFuture::join).toList();
        for (Answer answer : answers) {
            Bill bill = answer.bill();
            story.add("%s%s: day %d, %d ids, replaces %s, %s: %s"
                    .formatted(
                            bills.size() > 1 ? "racing " : "",
                            bill.key(),
                            bill.day(),
                            bill.ids().size(),
                            bill.replaces(),
                            bill.traits(),
                            answer.rows() == null
                                    ? answer.error()
                                    : answer.rows().size() + " billed"));
            count("submissions");
            if (bills.size() > 1) {
                count("in races");
            }
        }
        rules = explain(rules, answers)
                .orElseThrow(() -> new AssertionError("The rules for %s would give %s at the end of:%n%s"
                        .formatted(
                                rules.indexes(),
                                bills.stream()
                                        .map(bill -> rules.judge(bill, retired).reasons())
                                        .toList(),
                                String.join("\n", story))));
    }

    /** The state after the answers, if the rules give them in some order. */
    private Optional<Rules> explain(Rules before, List<Answer> answers) {
        for (Answer first : answers) {
            Rules.Verdict verdict = before.judge(first.bill(), retired);
            List<Answer> rest = new ArrayList<>(answers);
            rest.remove(first);
            Optional<String> outcome = agreement(verdict, first);
            Optional<Rules> after = outcome.flatMap(_ -> explain(verdict.after(), rest));
            if (after.isPresent()) {
                count(outcome.orElseThrow());
                return after;
            }
        }
        return Optional.of(before).filter(_ -> answers.isEmpty());
    }

    private static Optional<String> agreement(Rules.Verdict verdict, Answer answer) {
        if (verdict.reasons().isEmpty()) {
            return Optional.of("published").filter(_ -> rowsOf(verdict.run()).equals(answer.rows()));
        }
        return verdict.reasons().stream()
                .filter(reason ->
                        reason.explains(answer.error()) && answer.refused() == (reason != Rules.Reason.NULL_KEY))
                .sorted()
                .map(Enum::name)
                .findFirst();
    }

    private static List<String> rowsOf(Rules.Run run) {
        return IntStream.range(0, run.billed().size())
                .mapToObj(row -> (run.firstNumber() + row) + "," + run.billed().get(row))
                .toList();
    }

    /** Every answer equalled the model's, so its runs are the cluster's. */
    private void checkWhatStands() {
        JsonNode all = office.publish("all", """
                CREATE TABLE standing AS SELECT number, id
                FROM read_parquet('published/$own-k*/$own_billed/*.parquet', columns = {number: 'BIGINT', id: 'BIGINT'})""");
        assertThat(table(all, "standing").stream().sorted().toList())
                .isEqualTo(rules.standing().stream()
                        .filter(run -> !retired.contains(run.bill().key()))
                        .flatMap(run -> rowsOf(run).stream())
                        .sorted()
                        .toList());
        for (Claim index : rules.indexes()) {
            Set<Long> allowed = new HashSet<>();
            rules.runs().stream()
                    .filter(run -> run.bill().is(Bill.Trait.ALLOW_DUPLICATES))
                    .forEach(run -> allowed.addAll(run.claims(index)));
            List<Long> keys = rules.standing().stream()
                    .flatMap(run -> run.claims(index).stream())
                    .filter(key -> !allowed.contains(key))
                    .toList();
            assertThat(new HashSet<>(keys)).hasSameSizeAs(keys);
        }
    }

    private void deliver(Bill bill) {
        String folder = "sent-" + folders.size();
        if (folders.putIfAbsent(bill, folder) == null) {
            office.write(folder + "/events.parquet", """
                    SELECT id::%s AS id, 'S''' || hash(id) || 'ü' || id AS code, id %% 7 AS depot, id // 7 AS serial, %d AS amount
                    FROM (SELECT nullif(unnest('%s'::BIGINT[]), %d) AS id) ORDER BY hash(id, amount)""".formatted(
                            bill.edit() % 5 == 0 ? "INTEGER" : "BIGINT", bill.edit(), bill.ids(), Bill.NO_ID));
        }
    }

    private Answer ask(Bill bill) {
        Bill sent = onItsWay.apply(bill);
        List<Object> fields = new ArrayList<>(List.of(
                "input", office.input + "/" + folders.get(bill),
                "variables",
                        Map.of(
                                "day",
                                LocalDate.of(2027, 1, 1).plusDays(sent.day()).toString()),
                "again", sent.is(Bill.Trait.AGAIN),
                "drop_keys", sent.is(Bill.Trait.AGAIN),
                "allow_duplicates", sent.is(Bill.Trait.ALLOW_DUPLICATES)));
        if (sent.replaces() != null) {
            fields.addAll(List.of("replaces", office.key(sent.replaces())));
        }
        JsonNode run = office.submit(sent.key(), sql(sent), fields.toArray());
        List<String> rows = run.path("state").asString("").equals("published")
                ? RunningCluster.rows("SELECT number, id FROM '%s/*_billed/*.parquet' ORDER BY ALL"
                        .formatted(run.path("output").asString()))
                : null;
        return new Answer(
                bill,
                rows,
                run.path("refused").asBoolean(false),
                run.path("error").asString(""));
    }

    private String sql(Bill bill) {
        String events = List.of(
                        "'events.parquet'",
                        "read_parquet('*.parquet', union_by_name = true)",
                        "(FROM 'events.parquet' WHERE amount >= 0)")
                .get(bill.edit() % 3);
        String sql = """
                CREATE TABLE $own_billed AS
                SELECT next_number('$own-%s', row_number() OVER (ORDER BY id)) AS number, *, getvariable('day') AS issued
                FROM %s %s;
                """.formatted(
                bill.series(),
                events,
                bill.is(Bill.Trait.LEAVES_OUT_CLAIMED) ? "ANTI JOIN claimed('$own_ids') USING (" + columns + ")" : "");
        String indexes = (rules.indexes().contains(Claim.DAY) ? Claim.DAY.declaration() : "")
                + (rules.indexes().contains(Claim.IDS)
                        ? "CREATE UNIQUE INDEX $own_ids ON $own_billed (" + columns + ");"
                        : "");
        return bill.is(Bill.Trait.UNDECLARED)
                ? sql
                : sql
                        + indexes.replace(
                                "INDEX $own_", bill.is(Bill.Trait.MISSPELT_INDEX) ? "INDEX $own__" : "INDEX $own_");
    }

    private void count(String what) {
        counts.merge(what, 1, Integer::sum);
    }
}
