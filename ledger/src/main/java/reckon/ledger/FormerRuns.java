package reckon.ledger;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.ledger.Run.State;
import reckon.plan.PublishedPath;
import reckon.plan.night.Night;
import reckon.plan.published.RunProfile;

/** How runs bore on each other in releases 0.1.0 to 0.4.0, where those agree. It is frozen. */
record FormerRuns(Book book) {
    boolean mayReplace(RunProfile profile) {
        String key = profile.replaces();
        return key == null
                || (!isReplaced(key)
                        && committed(key)
                                .map(Run::profile)
                                .filter(old -> !old.recorded() || !Collections.disjoint(old.tables(), profile.tables()))
                                .isPresent());
    }

    boolean hasTwin(FormerCommand.Admit admit) {
        Night night = admit.profile().night();
        boolean takesUpReplacedRows = admit.profile().replaces() != null
                && night != null
                && !night.leavesOut().isEmpty();
        return admit.drawsNumbers()
                && !admit.again()
                && !takesUpReplacedRows
                && rivalsOf(admit.profile()).anyMatch(rival -> isIdentical(admit.digest(), night, rival));
    }

    Stream<Run> rivalsOf(RunProfile profile) {
        List<String> replaced = lineFrom(profile.replaces());
        return book.runs().stream()
                .filter(run -> run.state() != State.FAILED && run.state() != State.VOID)
                .filter(run -> !replaced.contains(run.key()));
    }

    /** Whether it could be retired only with {@code --forget}. */
    boolean isRead(Run run) {
        return (!run.profile().recorded() && !isReplaced(run.key()))
                || book.runs().stream()
                        .filter(reader -> reader.state() != State.FAILED)
                        .flatMap(reader -> reader.profile().paths().stream())
                        .anyMatch(path -> shows(run, path));
    }

    boolean isLeftOutBy(Run run, PublishedPath path) {
        return isReplaced(run.key()) || shows(run, path);
    }

    private boolean shows(Run run, PublishedPath path) {
        Stream<String> keys = isReplaced(run.key())
                ? Stream.of(run.key()).filter(path::names)
                : Stream.concat(
                                Stream.of(run.key()),
                                lineFrom(run.profile().replaces()).stream().filter(key -> !path.names(key)))
                        .filter(path::matchesKey);
        return keys.anyMatch(key -> !run.profile().recorded()
                || run.profile().tables().stream()
                        .anyMatch(table -> path.matches(key, table) || path.matchesButForCase(key, table)));
    }

    private static boolean isIdentical(String digest, @Nullable Night night, Run rival) {
        Night earlier = rival.profile().night();
        if (night == null || earlier == null) {
            return rival.digest().equals(night == null ? digest : night.formerDigest());
        }
        boolean billedNothing =
                rival.state().isCommitted() && rival.result().drawn().isEmpty();
        return night.identity().equals(earlier.identity())
                && (!night.leavesOut().isEmpty() || !billedNothing);
    }

    private boolean isReplaced(String key) {
        return book.runs().stream()
                .anyMatch(run ->
                        run.state().isCommitted() && key.equals(run.profile().replaces()));
    }

    private List<String> lineFrom(@Nullable String key) {
        List<String> line = new ArrayList<>();
        for (Optional<Run> run = committed(key);
                run.isPresent() && !line.contains(run.get().key());
                run = committed(run.get().profile().replaces())) {
            line.add(run.get().key());
        }
        return line;
    }

    private Optional<Run> committed(@Nullable String key) {
        return Optional.ofNullable(key)
                .flatMap(book::run)
                .filter(run -> run.state().isCommitted());
    }
}
