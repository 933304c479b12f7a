package reckon.transfer.deliver;

import java.io.IOException;
import java.util.List;
import java.util.SortedMap;

/** Where runs go. Its {@code toString} names it for users. */
public interface Target {
    /**
     * @param tables the rows of each that was chosen
     * @param repeated whether the target had them all already
     * @param notes what else was changed there
     */
    record Receipt(SortedMap<String, Long> tables, boolean repeated, List<String> notes) {}

    /** Takes the tables together and once, however often it is called, killed or called at the same time. */
    Receipt take(Parcel parcel) throws IOException;
}
