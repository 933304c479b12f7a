package reckon.warehouse;

import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.apache.commons.io.function.IOConsumer;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.s3.S3Store;

/** The files that a warehouse keeps besides its runs. Each is written once, and appears whole and durably. */
public interface Records {
    /** No key's folder starts with a dot, and most globs leave such names out. */
    String FOLDER = ".reckon";

    /** Returns false if the name is taken, which may be the work of this call's own first try. */
    boolean create(String name, byte[] bytes);

    /** For a record that may be there already. It is not written under a mount point whose warehouse has gone. */
    default void add(String name, byte[] bytes) {
        if (!exists(Logbook.IDENTITY)) {
            throw new ReckonException(ReckonException.Kind.TRANSIENT, "The warehouse is empty or not mounted");
        }
        var _ = create(name, bytes);
    }

    /**
     * For a large file, whose bytes follow from its name. A writer that is killed may leave {@code NAME.SOMETHING}.
     *
     * @param spool where the bytes may lie on their way to a store. The caller deletes it.
     */
    void store(String name, Path spool, IOConsumer<OutputStream> writer);

    /** Of the warehouse. A store has no end. */
    default long freeBytes() {
        return Long.MAX_VALUE;
    }

    boolean exists(String name);

    /** For a name that is about to be written. */
    default boolean isFree(String name) {
        return !exists(name);
    }

    /** The parser need not read to the end. */
    <T> Optional<T> parse(String name, S3Store.Parser<T> parser);

    /** Sorted. */
    List<String> names(String prefix);

    /** Of those, the ones that sort after this name. */
    default List<String> namesAfter(String prefix, String name) {
        return Lists.filter(names(prefix), other -> other.compareTo(name) > 0);
    }

    /** Does nothing if there is no such record. */
    void delete(String name);

    /** Its path or {@code s3://} address. It does no I/O. */
    String locationOf(String name);

    /** The records in a folder below these. */
    Records within(String name);
}
