package reckon.duck;

import reckon.plan.ReckonException;
import reckon.plan.ReckonException.Kind;
import reckon.sql.bind.Checks;

/** Gives DuckDB's errors their kind, by the class that opens the message: the rest of it may quote a user's data. */
final class Errors {
    private Errors() {}

    static ReckonException at(long message) {
        return of(message == 0 ? "Unknown Error" : Api.MEMORY.getString(message));
    }

    static ReckonException damagedSpill() {
        return new ReckonException(
                Kind.TRANSIENT, "Rows that were spilled to this worker's disk came back damaged. Check that disk.");
    }

    static ReckonException of(String message) {
        // What follows is an excerpt of generated SQL, which tells the pipeline's author nothing.
        int excerpt = message.indexOf("\n\nLINE ");
        String cause = excerpt < 0 ? message : message.substring(0, excerpt);
        if (cause.startsWith("Out of Memory Error")) {
            Kind kind = cause.contains("max_temp_directory_size") ? Kind.DISK_FULL : Kind.MEMORY;
            return new ReckonException(kind, cause.lines().findFirst().orElseThrow());
        }
        if (cause.startsWith("Invalid Input Error: Computed AES tag differs")) {
            return damagedSpill();
        }
        if (cause.startsWith("IO Error")) {
            return new ReckonException(ReckonException.kindOfIoError(cause), cause);
        }
        return Checks.findingsIn(cause)
                .orElseGet(() ->
                        new ReckonException(cause.startsWith("INTERRUPT Error") ? Kind.TRANSIENT : Kind.DATA, cause));
    }
}
