package reckon.plan.night;

import org.jspecify.annotations.Nullable;

/**
 * What two sketches show of the share of the smaller set that is in the larger. The more the sets differ in size, the
 * fewer members of the smaller can be compared. With too few it is neither most nor little.
 *
 * @param exact whether the sketches are the whole sets
 */
record Overlap(int shared, int compared, boolean exact) {
    static final Overlap UNKNOWN = new Overlap(0, 0, false);

    private static final int LEAST_EVIDENCE = 3;

    static Overlap of(@Nullable Sketch one, @Nullable Sketch other) {
        return one == null || other == null ? UNKNOWN : one.overlap(other);
    }

    boolean isSome() {
        return shared > 0;
    }

    boolean isMost() {
        return 2 * shared > compared && (exact || shared >= LEAST_EVIDENCE);
    }

    boolean isAll() {
        return isSome() && shared == compared;
    }

    boolean isLittle() {
        return 2 * shared <= compared && compared >= (exact ? 1 : LEAST_EVIDENCE);
    }

    boolean isNothing() {
        return shared == 0 && isLittle();
    }

    boolean isKnown() {
        return isMost() || isLittle();
    }
}
