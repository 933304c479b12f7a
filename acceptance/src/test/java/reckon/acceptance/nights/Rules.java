package reckon.acceptance.nights;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rules of unique indexes in docs/sql.md, on sets in memory. It shares no code with the engine. */
record Rules(Set<Claim> indexes, List<Run> runs) {
    /** Each has words of its message. */
    enum Reason {
        KEY_USED("already has a run|has changed|retired"),
        NOT_REPLACEABLE("replaced|being replaced"),
        NOT_CREDITABLE("is retired, so no pipeline"),
        NO_INDEX("declares no unique index"),
        OTHER_INDEXES("does not declare|no claims in"),
        NULL_KEY("is NULL in"),
        REPEATED("more than once"),
        CLAIMED("already claimed"),
        UNRELATED("shares no key"),
        DROPPED("drops \\d+ key");

        private final Pattern words;

        Reason(String words) {
            this.words = Pattern.compile(words);
        }

        boolean explains(String error) {
            return words.matcher(error).find();
        }
    }

    /** A published run. Each of its shipments has one number, in the order of their ids. */
    record Run(Bill bill, List<Long> billed, long firstNumber) {
        Set<Long> claims(Claim index) {
            return index == Claim.DAY ? Set.of((long) bill.day()) : new HashSet<>(billed);
        }
    }

    /** If there are reasons, any of them may be given. Else the run is the answer. */
    record Verdict(Set<Reason> reasons, Run run, Rules after) {}

    List<Run> standing() {
        return runs.stream()
                .filter(run -> runs.stream().noneMatch(other -> run.bill.key().equals(other.bill.replaces())))
                .toList();
    }

    Verdict judge(Bill bill, Set<String> retired) {
        Optional<Run> repeated = find(bill.key());
        if (repeated.isPresent()) {
            boolean returned = repeated.get().bill.equals(bill) && !retired.contains(bill.key());
            return new Verdict(returned ? Set.of() : Set.of(Reason.KEY_USED), repeated.get(), this);
        }
        List<Run> others = standing().stream()
                .filter(run -> !run.bill.key().equals(bill.replaces()))
                .toList();
        Set<Long> leftOut = bill.is(Bill.Trait.LEAVES_OUT_CLAIMED) ? claims(others, Claim.IDS) : Set.of();
        long drawn = runs.stream()
                .filter(run -> run.bill.series().equals(bill.series()))
                .mapToLong(run -> run.billed.size())
                .sum();
        Run run = new Run(
                bill,
                bill.ids().stream().filter(id -> !leftOut.contains(id)).sorted().toList(),
                drawn + 1);

        Set<Reason> reasons = new HashSet<>();
        againstItsSeries(bill, others).ifPresent(reasons::add);
        if (!bill.is(Bill.Trait.AGAIN)
                && find(bill.replaces())
                        .filter(old -> retired.contains(old.bill.key()) && !old.billed.isEmpty())
                        .isPresent()) {
            reasons.add(Reason.NOT_CREDITABLE);
        }
        if (bill.replaces() != null && others.size() == standing().size()) {
            reasons.add(Reason.NOT_REPLACEABLE);
        } else if (!bill.is(Bill.Trait.UNDECLARED)) {
            indexes.forEach(index -> addViolations(index, run, others, reasons));
        }
        List<Run> after = Stream.concat(runs.stream(), Stream.of(run)).toList();
        return new Verdict(reasons, run, reasons.isEmpty() ? new Rules(indexes, after) : this);
    }

    private static Optional<Reason> againstItsSeries(Bill bill, List<Run> others) {
        List<Run> rivals = others.stream()
                .filter(run -> run.bill.series().equals(bill.series()) && !run.billed.isEmpty())
                .toList();
        boolean undeclared = bill.is(Bill.Trait.UNDECLARED);
        if (rivals.stream().anyMatch(run -> !run.bill.is(Bill.Trait.UNDECLARED))) {
            return Optional.of(Reason.OTHER_INDEXES).filter(_ -> undeclared || bill.is(Bill.Trait.MISSPELT_INDEX));
        }
        return Optional.of(Reason.NO_INDEX).filter(_ -> undeclared && !rivals.isEmpty() && !bill.is(Bill.Trait.AGAIN));
    }

    private void addViolations(Claim index, Run run, List<Run> others, Set<Reason> reasons) {
        Set<Long> own = run.claims(index);
        Set<Long> former = claims(find(run.bill.replaces()).stream().toList(), index);
        if (own.contains(Bill.NO_ID)) {
            reasons.add(Reason.NULL_KEY);
        }
        if (index == Claim.IDS && own.size() < run.billed.size()) {
            reasons.add(Reason.REPEATED);
        }
        Set<Long> taken = claims(others, index);
        if (!Collections.disjoint(own, taken) && !run.bill.is(Bill.Trait.ALLOW_DUPLICATES)) {
            reasons.add(Reason.CLAIMED);
        }
        if (!own.containsAll(former) && !run.bill.is(Bill.Trait.AGAIN)) {
            if (Collections.disjoint(own, former)) {
                reasons.add(Reason.UNRELATED);
            }
            int origin = runs.indexOf(originOf(run));
            if (others.stream().anyMatch(other -> runs.indexOf(other) > origin)) {
                reasons.add(Reason.DROPPED);
            }
        }
    }

    private Run originOf(Run run) {
        return find(run.bill.replaces()).map(this::originOf).orElse(run);
    }

    private Optional<Run> find(@Nullable String key) {
        return runs.stream().filter(run -> run.bill.key().equals(key)).findAny();
    }

    private static Set<Long> claims(List<Run> runs, Claim index) {
        Set<Long> all = new HashSet<>();
        runs.forEach(run -> all.addAll(run.claims(index)));
        return all;
    }
}
