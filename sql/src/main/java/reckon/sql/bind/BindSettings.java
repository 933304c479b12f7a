package reckon.sql.bind;

import java.time.Instant;
import java.util.Map;
import reckon.plan.index.Histories;

/**
 * What a pipeline's meaning depends on besides its text and its input.
 *
 * @param variables the values of {@code getvariable}
 * @param admitted the value of {@code now()}
 */
public record BindSettings(Map<String, String> variables, Instant admitted, String timeZone, Histories histories) {
    /** For a first run. */
    public BindSettings(Map<String, String> variables, Instant admitted, String timeZone) {
        this(variables, admitted, timeZone, Histories.NONE);
    }
}
