package reckon.transfer;

/** Is told how far a transfer has come, by one thread at a time. */
public interface Progress {
    /** @param share from 0 to 1 */
    void at(double share, String step);

    /** What the user must see, however soon after the last step it comes. */
    default void tell(String news) {
        at(0, news);
    }
}
