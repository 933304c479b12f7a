package reckon.transfer.place;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.commons.io.FileUtils;
import reckon.plan.ReckonException;
import reckon.s3.S3Address;
import reckon.s3.S3Store;

/**
 * A store renames nothing. So each attempt uploads under hidden names, and the first to create the record has won. Whoever
 * finds a record without the list copies the winner's files to their names, and then writes the list.
 */
final class PrefixPlace extends Place {
    private static final String DRAFTS = ".drafts";

    /** S3 copies no more in one request. */
    private static final long LARGEST_COPY_BYTES = 5L << 30;

    private final S3Store store;
    private final S3Address prefix;

    PrefixPlace(S3Store store, S3Address prefix) {
        this.store = store;
        this.prefix = prefix;
    }

    @Override
    Optional<Contents> finished() throws IOException {
        // In this order, since the record is written before any other file that is not hidden.
        List<String> children = store.children(prefix).limit(3).toList();
        S3Address record = prefix.resolve(Contents.RECORD);
        Optional<Contents> won =
                store.parse(record, InputStream::readAllBytes).map(bytes -> Contents.read(bytes, record));
        if (won.isPresent()) {
            complete(won.get());
        } else if (!List.of(prefix.folderPrefix(), prefix.resolve(DRAFTS).folderPrefix())
                .containsAll(children)) {
            throw notEmpty();
        }
        return won;
    }

    private void complete(Contents contents) throws IOException {
        if (!isWhole()) {
            try {
                for (int i = 0; i < contents.files().size(); i++) {
                    copy(hidden(contents, i), contents.files().get(i));
                }
                store.put(prefix.resolve(Contents.LIST), contents.listBytes());
            } catch (ReckonException | IOException e) {
                // Another attempt that was done sooner has deleted the drafts.
                if (!isWhole()) {
                    throw e;
                }
            }
        }
        requireListOf(contents);
        try {
            store.list(prefix.bucket(), prefix.resolve(DRAFTS).folderPrefix())
                    .forEach(draft -> store.delete(draft.address()));
        } catch (ReckonException _) {
            // The receiver has the files, whatever becomes of the drafts. A bucket may forbid deleting.
        }
    }

    /** Two attempts can both have won on a store that ignores conditions, if a release that did not try the store made them. */
    private void requireListOf(Contents contents) {
        if (store.parse(prefix.resolve(Contents.LIST), InputStream::readAllBytes)
                .filter(list -> Arrays.equals(list, contents.listBytes()))
                .isEmpty()) {
            throw new ReckonException(
                    ReckonException.Kind.DATA,
                    "The %s of %s is not that of its %s, so it may have another attempt's files. Use another place."
                            .formatted(Contents.LIST, this, Contents.RECORD));
        }
    }

    private boolean isWhole() {
        return store.head(prefix.resolve(Contents.LIST)).isPresent();
    }

    private void copy(S3Address hidden, Contents.File file) throws IOException {
        if (file.bytes() <= LARGEST_COPY_BYTES) {
            store.copy(hidden, prefix.resolve(file.path()));
            return;
        }
        try (Draft passing = new Draft(placeOfDrafts())) {
            Path local = passing.add(file.path());
            if (!store.download(hidden, local)) {
                throw new IOException(hidden + " is gone");
            }
            store.upload(local, prefix.resolve(file.path()));
        }
    }

    @Override
    void offer(Draft draft, Contents contents) throws IOException {
        S3Address probe = prefix.resolve(DRAFTS + "/" + contents.attempt() + "-probe");
        var _ = store.create(probe, new byte[1]);
        if (store.create(probe, new byte[1])) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    ("The store of %s ignores If-None-Match on writes, so two attempts could mix their files there. Use a store that"
                                    + " honours it, or fill a folder and copy that, with %s last.")
                            .formatted(this, Contents.LIST));
        }
        for (int i = 0; i < contents.files().size(); i++) {
            store.upload(draft.localOf(contents.files().get(i)), hidden(contents, i));
        }
        var _ = store.create(prefix.resolve(Contents.RECORD), contents.bytes());
    }

    private S3Address hidden(Contents contents, int file) {
        return prefix.resolve(DRAFTS + "/" + contents.attempt() + "-" + file);
    }

    @Override
    Path placeOfDrafts() {
        return FileUtils.getTempDirectory().toPath();
    }

    @Override
    public String toString() {
        return prefix.toString();
    }
}
