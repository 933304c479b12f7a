package reckon.input.format;

import java.util.List;
import reckon.plan.ReckonException;

/** The cause of a refusal that leaving some files out would mend: they are damaged, or copies of others. */
public final class FaultyFiles extends Exception {
    private static final long serialVersionUID = 1;

    /** @param message whole sentences that name the file */
    public record Fault(String path, String message) {}

    private final transient List<Fault> faults;

    private FaultyFiles(List<Fault> faults) {
        super(null, null, false, false);
        this.faults = List.copyOf(faults);
    }

    /** In the words of the first, if there is any. */
    public static void refuse(List<Fault> faults) {
        if (!faults.isEmpty()) {
            throw new ReckonException(
                    ReckonException.Kind.DATA, faults.getFirst().message(), new FaultyFiles(faults));
        }
    }

    public static List<Fault> behind(ReckonException refusal) {
        return refusal.getCause() instanceof FaultyFiles files ? files.faults : List.of();
    }
}
