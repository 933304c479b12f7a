package reckon.acceptance.faults;

/** A promise of docs/promises.md that did not hold. */
record Violation(Promise promise, String detail) {
    enum Promise {
        WHOLE_AND_AFTER_COMMIT,
        EQUAL_TO_ONE_MACHINE,
        NEVER_CHANGES_OR_REPEATS,
        NO_MINORITY_COMMIT,
        BILLED_ONCE,
        FINISHES
    }
}
