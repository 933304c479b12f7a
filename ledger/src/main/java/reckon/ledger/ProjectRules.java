package reckon.ledger;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import reckon.ledger.Reply.Reason;
import reckon.ledger.Reply.Refused;
import reckon.plan.Lists;
import reckon.plan.Project;
import reckon.plan.index.AdoptAdvice;
import reckon.plan.index.Amendment;
import reckon.plan.index.IndexUse;
import reckon.plan.published.RunProfile;

/**
 * The borders of projects. Within one, or outside all, the other rules apply as if there were nothing else. So a key whose
 * prefix is added or forgotten would find no series and no claims, and bill again from 1, but for {@link #unlessMeantAsNew}.
 */
record ProjectRules(Book book) {
    private static final int MOST_PROJECTS = 10_000;

    static Refused noSuch(String project) {
        return new Refused(Reason.INVALID, "There is no project '" + project + "'");
    }

    Reply declare(Command.Declare wish) {
        Project known = book.project(wish.project()).orElse(null);
        if (known != null && known.revision() > 0 && known.inputRoots().equals(wish.inputRoots())) {
            return new Reply.Done();
        }
        Optional<Refused> refused = known == null
                ? wish.isNew() ? unlessFree(wish.project()) : Optional.of(noSuch(wish.project()))
                : Optional.of(new Refused(
                                Reason.INVALID,
                                "The project %s exists, with other input roots. Change them with `reckon project update %1$s`."
                                        .formatted(wish.project())))
                        .filter(_ -> wish.isNew() && known.revision() > 0);
        if (refused.isPresent()) {
            return refused.get();
        }
        book.note(new Project(wish.project(), wish.inputRoots(), known == null ? 1 : known.revision() + 1));
        return new Reply.Done();
    }

    private Optional<Refused> unlessFree(String project) {
        Stream<String> keys = book.runs().stream()
                .filter(run -> run.state() != Run.State.FAILED
                        && Project.namedBy(run.key()).equals(project))
                .map(run -> "The run '%s'".formatted(run.key()));
        // One that an operator has only started is meant for the project.
        Stream<String> series = book.published(Project.NONE).all().stream()
                .flatMap(run -> run.result().drawn().keySet().stream())
                .filter(name -> Project.namedBy(name).equals(project))
                .map("The series '%s'"::formatted);
        return Stream.concat(keys, series)
                .findFirst()
                .map(taken -> "%s exists outside all projects, and %s would own it. Choose another name."
                        .formatted(taken, project))
                .or(() -> Optional.of("A cluster can have " + MOST_PROJECTS + " projects")
                        .filter(_ -> book.projects().size() >= MOST_PROJECTS))
                .map(message -> new Refused(Reason.INVALID, message));
    }

    /** The project may have been created since the run was planned. */
    Optional<Refused> unlessInPlace(String key, RunProfile profile) {
        String owner = book.ownerOf(key);
        return Optional.of(owner)
                .filter(_ -> !owner.equals(profile.project()))
                .map(_ -> new Refused(
                        Reason.INVALID,
                        "The key '%s' is %s, and the run was planned %s. Submit it again."
                                .formatted(key, Project.describe(owner), Project.describe(profile.project()))))
                .or(() -> owner.isEmpty() && profile.indexes() != null
                        ? unlessProjectIsThere(key, profile.use())
                        : Optional.empty());
    }

    /**
     * A restore can lose a project, and its series then come back without it. Outside projects a slash is a character like any
     * other, so this refuses only a prefix that nothing there has used, and that the run's own SQL does not spell.
     */
    private Optional<Refused> unlessProjectIsThere(String key, IndexUse use) {
        String name = Project.namedBy(key);
        Predicate<String> hasPrefix = text -> Project.namedBy(text).equals(name);
        if (!Project.isName(name)
                || Lists.join(use.series(), use.seriesPrefixes()).stream().anyMatch(hasPrefix)) {
            return Optional.empty();
        }
        return book.series().tailMap(Project.prefixOf(name)).keySet().stream()
                .findFirst()
                .filter(hasPrefix)
                .filter(_ -> book.published(Project.NONE).all().stream()
                        .flatMap(run -> Stream.concat(Stream.of(run.key()), run.result().drawn().keySet().stream()))
                        .noneMatch(hasPrefix))
                .map(series -> new Refused(Reason.INVALID, """
                        The key '%s' and the series '%s' look like a project's, but there is no project %s, so this run would use \
                        the series, claims and tables outside all projects. If that is meant, give it a key with another beginning. \
                        If a restore has lost the project, create it again, with its --input-root:
                            reckon project create %3$s""".formatted(key, series, name)));
    }

    /** Where the series stand that a run of the project can draw from. */
    SortedMap<String, Long> seriesIn(String project) {
        return Collections.unmodifiableSortedMap(book.ownedBy(project, book.series()));
    }

    /** Those to the indexes of the project. */
    List<Amendment.Batch> amendmentsIn(String project) {
        return book.amendments().stream()
                .map(batch -> new Amendment.Batch(
                        batch.epoch(),
                        batch.entry(),
                        Lists.filter(batch.amendments(), each -> projectOf(each).equals(project))))
                .filter(batch -> !batch.amendments().isEmpty())
                .toList();
    }

    String projectOf(Amendment amendment) {
        return switch (amendment) {
            case Amendment.Adopted adopted -> book.ownerOf(adopted.run());
            case Amendment.Skipped skipped -> book.ownerOf(skipped.run());
            case Amendment.Forgotten forgotten -> book.ownerOf(forgotten.run());
            case Amendment.Exempted exempted -> exempted.project();
            case Amendment.Opened opened -> opened.project();
            case Amendment.Founded founded -> founded.project().name();
            case Amendment.Separated separated -> book.ownerOf(separated.series());
        };
    }

    /**
     * Refuses a run that would begin a series or an index whose name is in use across the border between projects and
     * the rest, or that would draw from a series which has gone on there. Two projects have no such border, since many share one
     * pipeline.
     *
     * @param series the run's, as far as they are known
     */
    Optional<Refused> unlessMeantAsNew(RunProfile profile, Collection<String> series) {
        if (book.projects().isEmpty()) {
            return Optional.empty();
        }
        String project = profile.project();
        return unlessOwn(project, series)
                .or(() -> Stream.concat(
                                series.stream().map(name -> objectionToSeries(project, name)),
                                profile.use().declared().stream().map(index -> objectionToIndex(project, index)))
                        .flatMap(Optional::stream)
                        .findFirst()
                        .map(message -> new Refused(Reason.ALREADY_BILLED, message)))
                .or(() -> new ContinuedSeries(book).unlessAhead(project, series));
    }

    Optional<Refused> unlessOwn(String project, Collection<String> series) {
        return series.stream()
                .filter(name -> !book.ownerOf(name).equals(project))
                .findFirst()
                .map(name -> new Refused(
                        Reason.ALREADY_BILLED,
                        "The series '%s' belongs to the project %s, and only a key that begins with %2$s/ draws from it."
                                .formatted(name, book.ownerOf(name))));
    }

    private Optional<String> objectionToSeries(String project, String name) {
        if (book.committedEndOf(name).isPresent()) {
            return Optional.empty();
        }
        String own = Project.shortName(project, name);
        return acrossTheBorderOf(project)
                .filter(other ->
                        book.committedEndOf(Project.fullName(other, own)).isPresent()
                                && book.ownerOf(Project.fullName(other, own)).equals(other))
                .findFirst()
                .map(other -> objection(
                        "series '" + own + "'",
                        project,
                        other,
                        "number from 1 again",
                        "reckon series start " + AdoptAdvice.words(List.of(name, "0"))));
    }

    private Optional<String> objectionToIndex(String project, String index) {
        if (book.published(project).indexes().isBegun(index)) {
            return Optional.empty();
        }
        return acrossTheBorderOf(project)
                .filter(other ->
                        !book.published(other).indexes().columnsOf(index).isEmpty())
                .findFirst()
                .map(other -> objection(
                        "unique index " + index,
                        project,
                        other,
                        "bill the same rows again",
                        "reckon index start " + Project.fullName(project, index)));
    }

    private Stream<String> acrossTheBorderOf(String project) {
        return project.isEmpty() ? book.projects().stream().map(Project::name) : Stream.of(Project.NONE);
    }

    private static String objection(String what, String project, String other, String harm, String command) {
        return """
                The %s would be new %s, but is in use %s, so this run could %s. Check whether its key should begin with \
                %s. If it is meant to be another one, an operator says so with:
                    %s""".formatted(
                        what,
                        Project.describe(project),
                        Project.describe(other),
                        harm,
                        Project.prefixOf(project.isEmpty() ? other : project),
                        command);
    }
}
