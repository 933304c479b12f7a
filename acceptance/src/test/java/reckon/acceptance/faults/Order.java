package reckon.acceptance.faults;

import java.util.List;
import java.util.Optional;

/**
 * What a job of a {@link Book} is to bill, and on which terms.
 *
 * @param edited whether its SQL was edited without a change of meaning
 * @param expect the paths of {@code --expect}, or none
 */
record Order(
        String book,
        Delivery delivery,
        boolean edited,
        Optional<String> replaces,
        List<String> expect,
        boolean allowsDuplicates) {
    Order(String book, Delivery delivery) {
        this(book, delivery, false, Optional.empty(), List.of(), false);
    }

    Order afterAnEdit() {
        return new Order(book, delivery, true, replaces, expect, allowsDuplicates);
    }

    Order replacing(String key) {
        return new Order(book, delivery, edited, Optional.of(key), expect, allowsDuplicates);
    }

    Order expecting(Delivery whole) {
        return new Order(
                book, delivery, edited, replaces, List.copyOf(whole.files().keySet()), allowsDuplicates);
    }

    Order allowingDuplicates() {
        return new Order(book, delivery, edited, replaces, expect, true);
    }

    /** The paths that are expected and not delivered. */
    List<String> missing() {
        return expect.stream()
                .filter(path -> !delivery.files().containsKey(path))
                .toList();
    }
}
