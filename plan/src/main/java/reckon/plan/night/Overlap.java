package reckon.plan.night;

/**
 * What two sketches show of the share of the smaller set that is in the larger. The more the sets differ in size, the
 * fewer members of the smaller can be compared.
 *
 * @param exact whether the sketches are the whole sets
 */
record Overlap(int shared, int compared, boolean exact) {
    static final Overlap NONE = new Overlap(0, 0, true);

    private static final int LEAST_EVIDENCE = 3;
    private static final int AMPLE_EVIDENCE = 12;

    Overlap plus(Overlap other) {
        return new Overlap(shared + other.shared, compared + other.compared, exact && other.exact);
    }

    boolean isSome() {
        return shared > 0;
    }

    boolean isMost() {
        return 2 * shared > compared && (exact || shared >= LEAST_EVIDENCE);
    }

    boolean isLittle() {
        return 2 * shared <= compared && (exact || compared >= LEAST_EVIDENCE);
    }

    boolean isNothing() {
        return shared == 0 && compared > 0 && isLittle();
    }

    boolean isAmple() {
        return exact || compared >= AMPLE_EVIDENCE;
    }
}
