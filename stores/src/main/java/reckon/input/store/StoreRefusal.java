package reckon.input.store;

import java.nio.file.AccessDeniedException;
import java.util.Objects;
import java.util.stream.Stream;
import reckon.s3.S3Store;

/** A store that turns this machine away says nothing of a run or its files. It may relent, or serve another coordinator. */
public final class StoreRefusal {
    private StoreRefusal() {}

    public static boolean caused(Throwable failure) {
        return S3Store.isForbidden(failure)
                || Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                        .anyMatch(AccessDeniedException.class::isInstance);
    }
}
