package reckon.transfer.place;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Supplier;
import org.apache.commons.io.function.IOConsumer;
import reckon.plan.ReckonException;
import reckon.s3.S3Address;
import reckon.s3.S3Store;

/** A folder or prefix that gets the files of one attempt, however many are made, killed or made at once. */
public abstract sealed class Place permits FolderPlace, PrefixPlace {
    /** @param repeated whether another attempt wrote the files */
    public record Filled(Contents contents, boolean repeated) {}

    public static Place at(String address, Supplier<S3Store> store) throws IOException {
        if (S3Address.matches(address)) {
            return new PrefixPlace(store.get(), S3Address.parse(address));
        }
        // This does not quote it, since it may have a password.
        if (address.isEmpty() || address.contains("://") || address.matches("(?s)(.*\\s)?(host|dbname|password)=.*")) {
            throw new ReckonException(ReckonException.Kind.USAGE, "files can go only to a folder or an s3:// prefix");
        }
        return new FolderPlace(Path.of(address));
    }

    /** Calls the writer unless the place is filled already. It must then have been for the same request. */
    public final Filled fill(SortedMap<String, String> request, IOConsumer<Draft> writer) throws IOException {
        Optional<Contents> found = finished();
        String attempt = "";
        if (found.isEmpty()) {
            try (Draft draft = new Draft(placeOfDrafts())) {
                writer.accept(draft);
                Contents own = draft.contents(request);
                attempt = own.attempt();
                offer(draft, own);
            }
            found = finished();
        }
        Contents contents = found.orElseThrow(() -> new IOException(this + " was emptied while it was written"));
        if (!contents.request().equals(request)) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "%s was written for %s, and is never written again. Use another place for %s."
                            .formatted(this, contents.request(), request));
        }
        return new Filled(contents, !contents.attempt().equals(attempt));
    }

    /** Empty if no attempt has won yet. It completes what the winner has left undone, and refuses a place with other files. */
    abstract Optional<Contents> finished() throws IOException;

    /** Lets this attempt win, unless another has. */
    abstract void offer(Draft draft, Contents contents) throws IOException;

    abstract Path placeOfDrafts();

    final ReckonException notEmpty() {
        return new ReckonException(
                ReckonException.Kind.USAGE,
                "%s has other files. Name a place that is new or empty, such as one below it.".formatted(this));
    }
}
