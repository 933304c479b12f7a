package reckon.input.format;

import reckon.plan.Type;

/** A column that a scan takes from a file: where the file has it, and the type that the scan wants. */
public record StoredColumn(int position, String name, Type type) {}
