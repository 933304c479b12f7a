package reckon.plan.night;

import java.util.List;

/** What one scan of one task learned of a source of input. */
public record Scanned(int source, List<FileRead> reads) {}
