package reckon.exchange;

/** Stored bytes that the exchange never looks into. No method blocks. */
public interface Page {
    int bytes();

    /** Computed from the bytes when they were stored on this worker. */
    int checksum();

    /** Whether reading it has failed. */
    boolean isDamaged();

    /** It is unlikely to be read again, so it should be the first to leave memory. */
    void cool();

    void free();
}
