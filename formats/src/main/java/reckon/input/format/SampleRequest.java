package reckon.input.format;

import java.util.List;
import reckon.plan.Source;

/** Asks for the first {@code rows} rows from the start of one piece on, as the source's fields, or fewer in {@code bytes}. */
public record SampleRequest(
        String root, boolean published, Pin pin, List<Source.Field> fields, int piece, int rows, long bytes) {}
