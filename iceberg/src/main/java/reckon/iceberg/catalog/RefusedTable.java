package reckon.iceberg.catalog;

/** A table that some reader would get wrong. */
final class RefusedTable extends RuntimeException {
    private static final long serialVersionUID = 1;

    RefusedTable(String reason) {
        super(reason, null, false, false);
    }

    static RefusedTable of(String column, String run, String fault, String cure) {
        return new RefusedTable(
                "The column %s of run '%s' %s. %s in the pipeline, and replace or retire the runs that have it so."
                        .formatted(column, run, fault, cure));
    }

    String reason() {
        return String.valueOf(getMessage());
    }
}
