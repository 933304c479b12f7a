package reckon.sql.index.clock;

/** One thing that a value can be. Its SQL reads nothing but {@link Pace#CLOCK}. */
record Form(Kind kind, String sql) {
    static final Form INPUT = new Form(Kind.INPUT, "");
    static final Form NULL = new Form(Kind.CONSTANT, "NULL");
    static final Form UNSTEADY = new Form(Kind.UNSTEADY, "");

    /** A formula has the last kind among those of its operands. */
    enum Kind {
        /** Decided by the input and the run's period. */
        INPUT,
        /** As that, and not above the formula. */
        AT_MOST,
        CONSTANT,
        /** The formula's very value. */
        EXACT,
        /** It changes as the formula does, in which a sample stands for the input. */
        SHIFTED,
        /** It runs the way that the formula does, at a pace that the input decides. */
        SCALED,
        /** Nothing shows that it stays the same. */
        UNSTEADY
    }

    boolean isInput() {
        return kind == Kind.INPUT || kind == Kind.AT_MOST;
    }

    boolean isKnown() {
        return kind == Kind.CONSTANT || kind == Kind.EXACT;
    }

    boolean readsTheClock() {
        return !isInput() && kind != Kind.CONSTANT;
    }

    Form atLeast(Kind other) {
        return kind.compareTo(other) < 0 ? as(other) : this;
    }

    Form as(Kind other) {
        return new Form(other, sql);
    }
}
