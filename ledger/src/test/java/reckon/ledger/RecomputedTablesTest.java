package reckon.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import reckon.plan.Expr.Comparison;
import reckon.plan.FileOutline;
import reckon.plan.Limit;
import reckon.plan.Lists;
import reckon.plan.Provenance;
import reckon.plan.Reading;
import reckon.plan.Span;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.index.IndexUse;
import reckon.plan.published.RunProfile;

/**
 * Tells stories of nights, late nights, reports and corrections to the ledger, and computes every table beside it. Each table
 * that would differ if all ran again must be stale, and the printed advice must repair it.
 */
class RecomputedTablesTest {
    private static final int NIGHTS = 7;
    private static final Pattern ADVICE = Pattern.compile("--replaces '(.*?)'");

    /** How a night finds the balance before it. */
    enum Carry {
        ALL_EARLIER,
        YESTERDAY,
        /** By a filter that no bounds can answer, which also hides the order of the nights. */
        UNKNOWN_FILTER
    }

    /** Each table has one row, or none. */
    private record Row(int night, long value) {}

    /** A run and its replacements. Its one table has the name of its kind. */
    private static final class Line {
        final String kind;
        final int night;
        final String source;
        final long above;
        String key;
        long amount;
        List<Line> shown = List.of();
        List<Row> rows = List.of();

        Line(String key, int night, String source, long above) {
            this.key = key;
            this.night = night;
            this.source = source;
            this.above = above;
            kind = key.split("-", -1)[0];
        }
    }

    private Scripted ledger;
    private Carry carry;
    private Map<String, Line> standing;
    private int refusals;

    @ParameterizedTest
    @EnumSource
    void whatWouldDifferIsStaleAndTheAdviceRepairsIt(Carry kind) {
        carry = kind;
        for (int seed = 0; seed < Integer.getInteger("seeds", 25); seed++) {
            try {
                tell(new Random(seed));
            } catch (AssertionError e) {
                throw new AssertionError("seed " + seed, e);
            }
        }
        assertThat(refusals).isGreaterThan(20);
    }

    private void tell(Random random) {
        ledger = new Scripted("one");
        standing = new LinkedHashMap<>();
        List<Integer> nights =
                new ArrayList<>(IntStream.rangeClosed(1, NIGHTS).boxed().toList());
        for (int swaps = carry == Carry.UNKNOWN_FILTER ? 0 : random.nextInt(3); swaps > 0; swaps--) {
            Collections.swap(nights, random.nextInt(NIGHTS), random.nextInt(NIGHTS));
        }
        for (int step = 0; step < 16; step++) {
            int choice = step == 0 ? 0 : random.nextInt(6);
            boolean isOrdinary = staleKeys().isEmpty();
            if (choice < 3 && !nights.isEmpty()) {
                int night = nights.removeFirst();
                isOrdinary &= linesOf("night").stream().allMatch(other -> other.night < night);
                submit(new Line("night-" + night, night, "night", -1), false, random.nextInt(100));
            } else if (choice < 5) {
                List<Line> all = linesOf("night");
                isOrdinary = false;
                submit(all.get(random.nextInt(all.size())), true, random.nextInt(100));
            } else {
                Line report = random.nextBoolean() || linesOf("dunning").isEmpty()
                        ? new Line("dunning-" + step, 1 + random.nextInt(NIGHTS), "night", random.nextInt(200))
                        : new Line("year-" + step, NIGHTS, "dunning", -1);
                submit(report, false, 0);
            }
            if (isOrdinary) {
                assertThat(staleKeys()).isEmpty();
            }
            assertThat(staleKeys()).containsAll(differing());
        }
        ledger.admit("all", profileOf(null, "all", Reading.ofAll("*/*/*.parquet", List.of("all"))));
        follow(ledger.run("all"));
        assertThat(staleKeys()).isEmpty();
        assertThat(differing()).isEmpty();
    }

    /** One round of advice must do, and no run that it names may be refused. */
    private void submit(Line line, boolean replaces, long amount) {
        if (!tryOnce(line, replaces, amount)) {
            follow(ledger.run(replaces ? line.key + "b" : line.key));
            assertThat(tryOnce(line, replaces, amount)).as(line.key).isTrue();
        }
    }

    private void follow(Run refused) {
        for (String key : ADVICE.matcher(refused.result().error())
                .results()
                .map(found -> found.group(1))
                .toList()) {
            refusals++;
            Line line = standing.get(key);
            assertThat(tryOnce(line, true, line.amount)).as(key).isTrue();
            assertThat(staleKeys()).containsAll(differing());
        }
    }

    private boolean tryOnce(Line line, boolean replaces, long amount) {
        String key = replaces ? line.key + "b" : line.key;
        Reading reading = Reading.of(
                line.source + "-*/" + line.source + "/*.parquet", List.of(line.kind), List.of(filterOf(line)));
        RunProfile profile = profileOf(replaces ? line.key : null, line.kind, reading);
        if (ledger.asking("amount " + amount).admit(key, profile).state() != Run.State.RUNNING) {
            return false;
        }
        standing.remove(line.key);
        line.key = key;
        line.amount = amount;
        line.shown = linesOf(line.source);
        line.rows = compute(line, line.shown, other -> other.rows);
        standing.put(key, line);
        ledger.publish(key, List.of(fileOf(line)));
        return true;
    }

    private List<Limit> filterOf(Line line) {
        if (!line.kind.equals("night")) {
            return List.of(
                    limit("night", Comparison.LESS_OR_EQUAL, line.night),
                    limit("value", Comparison.GREATER, line.above));
        }
        return switch (carry) {
            case ALL_EARLIER -> List.of(limit("night", Comparison.LESS, line.night));
            case YESTERDAY -> List.of(limit("night", Comparison.EQUAL, line.night - 1));
            case UNKNOWN_FILTER -> List.of();
        };
    }

    private List<Row> compute(Line line, List<Line> sources, Function<Line, List<Row>> rowsOf) {
        if (line.kind.equals("night")) {
            long before = sources.stream()
                    .filter(other ->
                            carry == Carry.YESTERDAY ? other.night == line.night - 1 : other.night < line.night)
                    .max(Comparator.comparingInt(other -> other.night))
                    .map(other -> rowsOf.apply(other).getFirst().value())
                    .orElse(0L);
            return List.of(new Row(line.night, before + line.amount));
        }
        return sources.stream()
                .flatMap(other -> rowsOf.apply(other).stream())
                .filter(row -> row.night <= line.night && row.value > line.above)
                .map(Row::value)
                .reduce(Long::sum)
                .map(sum -> new Row(line.night, sum))
                .stream()
                .toList();
    }

    /** A night builds on all earlier ones. A report sums up all up to the latest that was there when it ran. */
    private List<Row> recomputed(Line line) {
        int latest = line.shown.stream().mapToInt(other -> other.night).max().orElse(0);
        List<Line> sources = switch (line.kind) {
            case "night" -> linesOf("night");
            case "dunning" -> Lists.filter(linesOf("night"), other -> other.night <= latest);
            default -> line.shown;
        };
        return compute(line, sources, this::recomputed);
    }

    private List<String> differing() {
        return standing.values().stream()
                .filter(line -> !line.rows.equals(recomputed(line)))
                .map(line -> line.key)
                .toList();
    }

    private List<String> staleKeys() {
        StaleTables stale = ledger.view().published().stale();
        return Lists.filter(
                List.copyOf(standing.keySet()),
                key -> !stale.of(ledger.run(key)).isEmpty());
    }

    private List<Line> linesOf(String kind) {
        return Lists.filter(List.copyOf(standing.values()), line -> line.kind.equals(kind));
    }

    private static RunProfile profileOf(String replaces, String table, Reading reading) {
        return new RunProfile(true, List.of(table), List.of(reading.path()), replaces, null, IndexUse.NONE)
                .with(Provenance.of(List.of(reading)));
    }

    private static Limit limit(String column, Comparison comparison, long value) {
        return new Limit(column, false, comparison, Long.toString(value));
    }

    private static OutputFile fileOf(Line line) {
        List<Span> spans = line.rows.stream()
                .flatMap(row -> List.of(spanOf("night", row.night), spanOf("value", row.value)).stream())
                .toList();
        FileOutline outline = new FileOutline("schema", 0, 1, List.of(), spans);
        return new OutputFile(line.kind, "file", line.rows.size(), 1, null, null, null, null, outline, List.of());
    }

    private static Span spanOf(String column, long value) {
        return new Span(column, false, Long.toString(value), Long.toString(value));
    }
}
