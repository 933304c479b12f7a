package reckon.acceptance.nights;

import static reckon.acceptance.nights.Bill.Trait.AGAIN;
import static reckon.acceptance.nights.Bill.Trait.ALLOW_DUPLICATES;
import static reckon.acceptance.nights.Bill.Trait.LEAVES_OUT_CLAIMED;
import static reckon.acceptance.nights.Bill.Trait.MISSPELT_INDEX;
import static reckon.acceptance.nights.Bill.Trait.SECOND_SERIES;
import static reckon.acceptance.nights.Bill.Trait.UNDECLARED;

import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes up what an operator submits next, from a seed and what has been billed. */
final class Clerk {
    private final Random random;
    private final int mostRows;
    private int keys;
    private int days;
    private long nextId;

    Clerk(Random random) {
        this.random = random;
        mostRows = random.nextInt(4) == 0 ? 3000 : 30;
    }

    /** A night of the time before the pipeline had an index. */
    Bill undeclared() {
        return maybeAgain(bill(++days, newIds(), null).with(UNDECLARED));
    }

    Bill nextNight() {
        return bill(++days, newIds(), null);
    }

    /** One submission, or several that race. */
    List<Bill> next(Rules rules) {
        List<Rules.Run> standing = rules.standing();
        Bill old = switch (random.nextInt(8)) {
            case 0 -> pick(rules.runs()).bill();
            case 1, 2 -> standing.getLast().bill();
            default -> pick(standing).bill();
        };
        return switch (random.nextInt(16)) {
            case 0 -> List.of(old);
            case 1 -> List.of(mistake(rules, old));
            case 2, 3 -> race(old).stream().map(bill -> varied(rules, bill)).toList();
            case 4, 5, 6, 7 -> List.of(varied(rules, correction(old, old.key())));
            case 8 -> List.of(varied(rules, correction(old, null)));
            case 9 -> List.of(varied(rules, bill(old.day(), old.ids(), null)));
            case 10 -> List.of(varied(rules, lateDepot(old)));
            case 11, 12 -> List.of(varied(rules, bill(++days, both(newIds(), some(old.ids())), null)));
            default -> List.of(varied(rules, nextNight()));
        };
    }

    private Bill lateDepot(Bill night) {
        return bill(night.day(), both(newIds(), random.nextBoolean() ? night.ids() : List.of()), null);
    }

    private Bill correction(Bill night, @Nullable String replaces) {
        return switch (random.nextInt(8)) {
            case 0 -> bill(++days, newIds(), replaces);
            case 1 -> bill(night.day(), List.of(), replaces);
            case 2 -> bill(night.day(), some(night.ids()), replaces);
            case 3 -> bill(night.day(), both(some(night.ids()), newIds()), replaces);
            case 4 -> bill(night.day(), both(night.ids(), newIds()), replaces);
            case 5 -> bill(night.day(), both(night.ids(), List.of(random.nextLong(nextId))), replaces);
            default -> bill(night.day(), night.ids(), replaces);
        };
    }

    private List<Bill> race(Bill old) {
        Bill night = nextNight();
        return switch (random.nextInt(5)) {
            case 0 -> List.of(night, bill(night.day(), night.ids(), null), night);
            case 1 -> List.of(night, lateDepot(night), nextNight());
            case 2 -> List.of(night, bill(++days, both(newIds(), some(night.ids())), null));
            case 3 -> List.of(correction(old, old.key()), correction(old, old.key()));
            default -> List.of(bill(old.day(), some(old.ids()), old.key()), bill(++days, some(old.ids()), null));
        };
    }

    private Bill mistake(Rules rules, Bill old) {
        List<Long> ids = newIds();
        boolean declared = rules.standing().stream()
                .anyMatch(run -> !run.bill().is(UNDECLARED)
                        && !run.bill().is(SECOND_SERIES)
                        && !run.billed().isEmpty());
        return switch (random.nextInt(declared ? 5 : 3)) {
            case 0 -> new Bill(old.key(), old.day(), ids, old.edit(), old.replaces(), old.traits());
            case 1 -> bill(++days, both(ids, List.of(ids.getFirst())), null);
            case 2 -> bill(++days, rules.indexes().contains(Claim.IDS) ? both(ids, List.of(Bill.NO_ID)) : ids, null);
            case 3 -> undeclared();
            default -> maybeAgain(nextNight().with(MISSPELT_INDEX));
        };
    }

    /** Equal bills stay equal, so that one key can race with itself. */
    private static Bill varied(Rules rules, Bill bill) {
        Random dice = new Random(bill.edit() * 0x9E3779B97F4A7C15L);
        Bill varied = rules.indexes().contains(Claim.IDS) && dice.nextBoolean() ? bill.with(LEAVES_OUT_CLAIMED) : bill;
        varied = dice.nextInt(4) == 0 ? varied.with(AGAIN) : varied;
        varied = dice.nextInt(5) == 0 ? varied.with(SECOND_SERIES) : varied;
        return dice.nextInt(20) == 0 ? varied.with(ALLOW_DUPLICATES) : varied;
    }

    private Bill maybeAgain(Bill bill) {
        return random.nextBoolean() ? bill.with(AGAIN) : bill;
    }

    private Bill bill(int day, List<Long> ids, @Nullable String replaces) {
        return new Bill("k" + ++keys, day, ids, random.nextInt(1_000_000), replaces, Set.of());
    }

    private List<Long> newIds() {
        long first = nextId;
        nextId += 1 + random.nextInt(mostRows);
        return LongStream.range(first, nextId).boxed().toList();
    }

    private List<Long> some(List<Long> ids) {
        double share = random.nextDouble();
        return ids.stream().filter(_ -> random.nextDouble() < share).toList();
    }

    private <T> T pick(List<T> all) {
        return all.get(random.nextInt(all.size()));
    }

    private static List<Long> both(List<Long> some, List<Long> others) {
        return Stream.concat(some.stream(), others.stream()).toList();
    }
}
