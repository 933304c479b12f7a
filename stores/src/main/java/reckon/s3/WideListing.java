package reckon.s3;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.s3.S3Store.Listed;
import reckon.s3.S3Store.Page;

/**
 * Lists the keys under a prefix side by side. A full page shows at which character the keys count. If it goes from
 * {@code part-000} to {@code part-025}, then {@code part-02} to {@code part-09} are listed as prefixes of their own, each in the
 * same way, and the rest goes on after {@code part-09~}.
 *
 * <p>No listing starts inside a folder below its prefix. Asked to start in {@code kiel/}, MinIO counts the keys of
 * {@code kiel-nord/} against the page, and then leaves out all that follows.
 */
final class WideListing {
    private static final int REQUESTS_AT_ONCE = 32;

    /** @param isShallow whether folders stand for what they hold */
    record Request(
            String prefix, @Nullable String after, @Nullable String token, boolean isShallow) {}

    interface Pages {
        Page ask(Request request);
    }

    private final Pages pages;
    private final Consumer<Listed> action;
    private final Semaphore places = new Semaphore(REQUESTS_AT_ONCE);

    /** @param action is called by several threads, in no order, and may get an object more than once */
    WideListing(Pages pages, Consumer<Listed> action) {
        this.pages = pages;
        this.action = action;
    }

    void list(String prefix) {
        Page page = take(new Request(prefix, null, null, false));
        if (page.next() == null) {
            return;
        }
        String first = page.objects().isEmpty() ? prefix : keyOf(page.objects().getFirst());
        if (!isInOneFolder(prefix, first, page) || !listFolders(prefix)) {
            goOn(prefix, first, page);
        }
    }

    private Page take(Request request) {
        places.acquireUninterruptibly();
        try {
            Page page = pages.ask(request);
            page.objects().forEach(action);
            return page;
        } finally {
            places.release();
        }
    }

    private static boolean isInOneFolder(String prefix, String first, Page page) {
        int slash = first.indexOf('/', prefix.length());
        return slash >= 0 && keyOf(page.objects().getLast()).startsWith(first.substring(0, slash + 1));
    }

    /** Returns false if there are so many that a request for each would not pay. */
    private boolean listFolders(String prefix) {
        Page level = take(new Request(prefix, null, null, true));
        if (level.next() != null) {
            return false;
        }
        sideBySide(level.folders().stream().map(this::listingOf).toList());
        return true;
    }

    /** @param first the prefix's first key */
    private void goOn(String prefix, String first, Page start) {
        for (Page page = start; page.next() != null; page = take(new Request(prefix, null, page.next(), false))) {
            List<String> siblings = siblingsAfter(prefix, first, page);
            if (!siblings.isEmpty()) {
                List<Runnable> parts = new ArrayList<>();
                parts.add(() -> goOn(prefix, first, take(new Request(prefix, siblings.getLast() + '~', null, false))));
                siblings.forEach(sibling -> parts.add(listingOf(sibling)));
                sideBySide(parts);
                return;
            }
        }
    }

    /** Prefixes with no key between them, of which the first has the page's last key. None if it cannot be cut here. */
    private static List<String> siblingsAfter(String prefix, String first, Page page) {
        if (page.objects().isEmpty() || !isInOrder(page.objects())) {
            return List.of();
        }
        String last = keyOf(page.objects().getLast());
        int at = Arrays.mismatch(first.toCharArray(), last.toCharArray());
        if (at < prefix.length() || at >= last.length() || last.lastIndexOf('/', at) >= prefix.length()) {
            return List.of();
        }
        String stem = last.substring(0, at);
        List<String> siblings = IntStream.rangeClosed(last.charAt(at), lastOfItsKind(last.charAt(at)))
                .mapToObj(character -> stem + (char) character)
                .toList();
        return !siblings.isEmpty() && last.compareTo(siblings.getLast() + '~') < 0 ? siblings : List.of();
    }

    /** Negative for any but a digit or a letter of ASCII, since some stores refuse a prefix such as {@code a/.}. */
    private static int lastOfItsKind(char character) {
        for (String kind : List.of("09", "AZ", "az")) {
            if (character >= kind.charAt(0) && character <= kind.charAt(1)) {
                return kind.charAt(1);
            }
        }
        return -1;
    }

    private static boolean isInOrder(List<Listed> objects) {
        return IntStream.range(1, objects.size())
                .allMatch(i -> keyOf(objects.get(i - 1)).compareTo(keyOf(objects.get(i))) < 0);
    }

    private static String keyOf(Listed object) {
        return object.address().key();
    }

    private Runnable listingOf(String prefix) {
        return () -> list(prefix);
    }

    private static void sideBySide(List<Runnable> parts) {
        var _ = parts.stream()
                .gather(Gatherers.mapConcurrent(REQUESTS_AT_ONCE, part -> {
                    part.run();
                    return part;
                }))
                .toList();
    }
}
