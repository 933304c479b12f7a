package reckon.transfer.deliver;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One table of a database or a lake, as {@link Changes} asks about it. Its {@code toString} names it for users. */
public interface Holder {
    /**
     * @param rows those that certainly have a key
     * @param doubt why others may be that run's too, or null if none can be
     */
    record Found(long rows, @Nullable String doubt) {
        public static final Found NONE = new Found(0, null);
        public static final Found WITHOUT_A_COLUMN = new Found(0, "It has no column run_key.");
    }

    /** Those that {@linkplain Delivery#concerns concern} the run which is being delivered. */
    List<Delivery> records();

    default Optional<Delivery> recordOf(String key) {
        return records().stream().filter(record -> record.key().equals(key)).findFirst();
    }

    Found rowsOf(String key);

    /** What has undone a delivery, if the table shows that without a look at its rows. */
    Optional<String> lossOf(Delivery record);

    /** How a user takes a record away, as an order without its full stop. */
    String howToForget(Delivery record);
}
