package reckon.ledger;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The samples of one source's rows, as releases 0.3.0 and 0.4.0 stored and compared them. It is frozen. */
record FormerSample(
        @Nullable Sketch whole,
        SortedMap<String, Sketch> scanned,
        SortedMap<String, Sketch> columns,
        @Nullable Sketch keys) {
    static final int KEPT_HASHES = 128;

    private static final int LEAST_VALUES = 16;
    private static final int ROWS_PER_ID = 8;
    private static final double LEAST_KEYS_PER_VERSION = 0.25;
    private static final double LEAST_KEYS_PER_ROW = 0.75;
    private static final Pattern AMOUNT = Pattern.compile("\\b(DECIMAL\\(.*\\)|DOUBLE|FLOAT)$");

    record Sketch(long limit, List<Long> hashes) {
        Overlap overlap(Sketch other) {
            long common = Math.min(limit, other.limit);
            Set<Long> own = Set.copyOf(upTo(common));
            List<Long> others = other.upTo(common);
            return new Overlap(
                    (int) others.stream().filter(own::contains).count(),
                    Math.min(own.size(), others.size()),
                    common == Long.MAX_VALUE);
        }

        private Sketch kept() {
            return hashes.size() <= KEPT_HASHES
                    ? this
                    : new Sketch(hashes.get(KEPT_HASHES - 1), hashes.subList(0, KEPT_HASHES));
        }

        private double estimate() {
            return hashes.size() * (Long.MAX_VALUE / (double) limit);
        }

        private List<Long> upTo(long highest) {
            return hashes.stream().takeWhile(hash -> hash <= highest).toList();
        }
    }

    record Overlap(int shared, int compared, boolean exact) {
        static final Overlap NONE = new Overlap(0, 0, true);

        private static final int LEAST_EVIDENCE = 3;
        private static final int AMPLE_EVIDENCE = 12;

        boolean isSome() {
            return shared > 0;
        }

        boolean isMost() {
            return 2 * shared > compared && (exact || shared >= LEAST_EVIDENCE);
        }

        private boolean isLittle() {
            return 2 * shared <= compared && (exact || compared >= LEAST_EVIDENCE);
        }

        private boolean isNothing() {
            return shared == 0 && compared > 0 && isLittle();
        }

        private boolean isAmple() {
            return exact || compared >= AMPLE_EVIDENCE;
        }

        private Overlap plus(Overlap other) {
            return new Overlap(shared + other.shared, compared + other.compared, exact && other.exact);
        }
    }

    FormerSample kept() {
        SortedMap<String, Sketch> cut = new TreeMap<>(scanned);
        cut.replaceAll((_, sketch) -> sketch.kept());
        return new FormerSample(whole == null ? null : whole.kept(), cut, columns, keys == null ? null : keys.kept());
    }

    boolean listsTheKeysOf(FormerSample other, double askingRows) {
        return whole != null
                && keys != null
                && other.keys != null
                && keys.estimate()
                        >= (keys.estimate() >= 2 * askingRows ? LEAST_KEYS_PER_VERSION : LEAST_KEYS_PER_ROW)
                                * whole.estimate()
                && keys.overlap(other.keys).isMost();
    }

    boolean hasOtherIdsThan(FormerSample other) {
        double rows =
                scanned.values().stream().mapToDouble(Sketch::estimate).max().orElse(0);
        SortedMap<String, Sketch> ids = new TreeMap<>(columns);
        ids.entrySet()
                .removeIf(column -> AMOUNT.matcher(column.getKey()).find()
                        || ROWS_PER_ID * column.getValue().estimate() < rows);
        return overlaps(ids, other.columns, LEAST_VALUES).stream().anyMatch(Overlap::isLittle);
    }

    boolean showsOtherRowsThan(FormerSample other) {
        Overlap rows = overlap(other);
        return (rows.compared() > 0 && rows.isLittle())
                || !sharesWhatIsRead(other).orElse(true);
    }

    boolean isUnrelatedTo(FormerSample other) {
        return (whole == null || other.whole == null)
                && Collections.disjoint(scanned.keySet(), other.scanned.keySet())
                && overlaps(columns, other.columns, LEAST_VALUES).isEmpty();
    }

    Optional<Boolean> sharesWholeRows(FormerSample other) {
        return whole == null || other.whole == null
                ? Optional.empty()
                : Optional.of(whole.overlap(other.whole).isMost());
    }

    Optional<Boolean> sharesWhatIsRead(FormerSample other) {
        List<Overlap> evidence = new ArrayList<>(overlaps(scanned, other.scanned, 1));
        if (evidence.isEmpty() || !evidence.stream().allMatch(Overlap::isAmple)) {
            evidence.addAll(overlaps(columns, other.columns, LEAST_VALUES));
        }
        if (evidence.stream().anyMatch(Overlap::isLittle)) {
            return Optional.of(false);
        }
        return Optional.of(true)
                .filter(_ ->
                        evidence.stream().reduce(Overlap.NONE, Overlap::plus).isMost());
    }

    Overlap overlap(FormerSample other) {
        return whole != null && other.whole != null
                ? whole.overlap(other.whole)
                : overlaps(scanned, other.scanned, 1).stream().reduce(Overlap.NONE, Overlap::plus);
    }

    boolean selectsOtherRows(FormerSample other) {
        return !scanned.isEmpty()
                && scanned.keySet().equals(other.scanned.keySet())
                && overlaps(scanned, other.scanned, 0).stream().allMatch(Overlap::isNothing);
    }

    private static List<Overlap> overlaps(Map<String, Sketch> own, Map<String, Sketch> others, int leastValues) {
        List<Overlap> overlaps = new ArrayList<>();
        own.forEach((name, sketch) -> {
            Sketch other = others.get(name);
            if (other != null && Math.min(sketch.estimate(), other.estimate()) >= leastValues) {
                overlaps.add(sketch.overlap(other));
            }
        });
        return overlaps;
    }
}
