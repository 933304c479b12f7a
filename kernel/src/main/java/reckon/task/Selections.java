package reckon.task;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import reckon.columns.BatchStream;
import reckon.columns.RowFilter;
import reckon.operators.KeyBits;
import reckon.operators.RankBounds;
import reckon.operators.Sieve;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Raising;
import reckon.plan.Rel;
import reckon.plan.Stage;
import reckon.plan.TopRanks;

/**
 * Collects the tests that Java can make from a chain of filters, sieves and renamings, so that the rows that pass are
 * copied once. If a scan is below, the others are never decoded. No test goes ahead of a filter that calls {@code error}.
 */
record Selections(Task task, Operators operators) {
    /** The rows of the operator that also pass the tests from above it. */
    BatchStream open(Rel rel, List<RowFilter> above, List<Column> wanted) {
        return switch (rel) {
            case Rel.Scan r -> scan(r, above, wanted);
            case Rel.Sieve r ->
                open(r.input(), before(r.shape().listsKeys() ? List.of(listed(r)) : sieve(r).filters(), above), wanted);
            case Rel.Dedup r -> Streams.lazy(() -> operators.dedup(r, above, wanted));
            case Rel.Filter r
            when !SqlOperators.runs(r) && (above.isEmpty() || !Raising.callsError(r)) -> filter(r, above, wanted);
            case Rel.Project r
            when Projections.onlyRenames(r) && !SqlOperators.runs(r) -> {
                List<Column> origins = r.assignments().stream()
                        .map(each -> each.value().reads().getFirst())
                        .toList();
                yield renamed(r.input(), r.columns(), origins, above, wanted);
            }
            case Rel.Read r
            when task.steps().isInlined(task.steps().named(r.step())) -> {
                Rel body = task.steps().named(r.step()).body();
                yield task.within(r.step(), Streams.lazy(() -> renamed(body, r.columns(), r.origins(), above, wanted)));
            }
            default -> {
                List<Column> layout = Layouts.union(wanted, Filters.reads(above));
                yield Filters.apply(above, operators.open(rel, layout), layout, wanted);
            }
        };
    }

    /** Whether a test of the operator's rows gets into a scan, and passes nothing on its way that could raise. */
    boolean reachesScan(Rel rel) {
        return switch (rel) {
            case Rel.Scan _ -> true;
            case Rel.Sieve r -> reachesScan(r.input());
            case Rel.Filter r ->
                reachesScan(r.input()) && Filters.of(r.predicate()).rest().isEmpty();
            case Rel.Project r -> Projections.onlyRenames(r) && reachesScan(r.input());
            case Rel.Read r -> {
                Stage.Step step = task.steps().named(r.step());
                yield task.steps().isInlined(step) && reachesScan(step.body());
            }
            default -> false;
        };
    }

    private BatchStream filter(Rel.Filter filter, List<RowFilter> above, List<Column> wanted) {
        Optional<Rel> joined = TestedJoin.withFilter(filter.input(), filter.predicate());
        if (joined.isPresent()) {
            return open(joined.get(), above, wanted);
        }
        TopRanks.of(filter).filter(RankBounds::suits).ifPresent(operators::expect);
        Filters terms = Filters.of(filter.predicate());
        List<RowFilter> filters = before(terms.compiled(), above);
        if (terms.rest().isEmpty()) {
            return open(filter.input(), filters, wanted);
        }
        Expr rest = Expr.and(terms.rest());
        List<Column> tested = Layouts.union(wanted, rest.reads());
        List<RowFilter> told = reachesScan(filter.input())
                ? before(filters, terms.foretold(() -> task.slot().database()))
                : filters;
        return Filters.evaluate(task, rest, open(filter.input(), told, tested), tested, wanted);
    }

    private static List<RowFilter> before(List<RowFilter> first, List<RowFilter> later) {
        return Stream.concat(first.stream(), later.stream()).toList();
    }

    /** The filters and the wanted columns know the input's {@code origins} as {@code columns}. */
    private BatchStream renamed(
            Rel input, List<Column> columns, List<Column> origins, List<RowFilter> filters, List<Column> wanted) {
        List<RowFilter> below = filters.stream()
                .map(filter -> Filters.on(Layouts.corresponding(filter.columns(), columns, origins), filter))
                .toList();
        List<Column> picked = Layouts.corresponding(wanted, columns, origins);
        List<Column> distinct = Layouts.union(picked, List.of());
        return Streams.pick(open(input, below, distinct), distinct, picked);
    }

    private RowFilter listed(Rel.Sieve rel) {
        Sharing sharing = task.sharing();
        KeyBits bits = sharing.findOrBuild(
                        sharing.key(KeyBits.class, rel.bits(), List.of(), List.of()),
                        () -> Optional.of(bitsOf(rel.bits())),
                        KeyBits::sizeInBytes)
                .orElseThrow();
        makeRoom(bits.sizeInBytes());
        return bits.on(rel.keys().getFirst());
    }

    private KeyBits bitsOf(Rel keys) {
        HeldRows held = task.hold();
        long[] rows = {0};
        Streams.forEach(operators.open(keys), batch -> {
            rows[0] += batch.rows();
            held.add(batch);
        });
        KeyBits bits = new KeyBits(rows[0]);
        Streams.forEach(task.whileWanted(held.take()), batch -> bits.add(batch.vector(0), batch.rows()));
        return bits;
    }

    /** A sieve cannot spill, and a smaller one would pass other rows than another attempt's. So all else makes room. */
    private void makeRoom(long bytes) {
        if (!task.sharing().cache().canKeep(bytes)) {
            task.budget().share().occupy(bytes);
        }
    }

    private Sieve sieve(Rel.Sieve rel) {
        Sharing sharing = task.sharing();
        Sieve sieve = sharing.findOrBuild(
                        sharing.key(Sieve.class, rel.bits(), rel.keys(), List.of()),
                        () -> Optional.of(new Sieve(rel.keys(), rel.shape(), operators.open(rel.bits()))),
                        Sieve::sizeInBytes)
                .orElseThrow();
        makeRoom(sieve.sizeInBytes());
        return sieve;
    }

    private BatchStream scan(Rel.Scan scan, List<RowFilter> filters, List<Column> wanted) {
        List<Column> layout = Layouts.only(scan.columns(), wanted);
        TaskScan scanner = new TaskScan(task, scan, filters, layout);
        task.add(scanner);
        scanner.begin();
        return Streams.pick(task.whileWanted(scanner), layout, wanted);
    }
}
