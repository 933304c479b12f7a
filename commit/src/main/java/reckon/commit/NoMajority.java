package reckon.commit;

/** The ledger did not answer in this term. What was submitted may still take effect. */
public final class NoMajority extends RuntimeException {
    private static final long serialVersionUID = 1;

    NoMajority(String reason) {
        super(reason);
    }
}
