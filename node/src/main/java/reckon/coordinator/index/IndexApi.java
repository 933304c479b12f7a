package reckon.coordinator.index;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.api.Caller;
import reckon.api.IndexRequests;
import reckon.api.Request;
import reckon.api.Route;
import reckon.coordinator.commit.Publisher;
import reckon.coordinator.member.Majority;
import reckon.coordinator.member.RecordedAnswers;
import reckon.coordinator.project.Border;
import reckon.ledger.Gaps;
import reckon.ledger.Indexes;
import reckon.ledger.PublishedRuns;
import reckon.ledger.Run;
import reckon.plan.KeyColumn;
import reckon.plan.Lists;
import reckon.plan.Project;
import reckon.plan.ReckonException;
import reckon.plan.index.Amendment;
import reckon.warehouse.Warehouse;

/**
 * The routes by which an operator looks after the unique indexes.
 *
 * @param builder throws unless this coordinator leads
 */
public record IndexApi(Majority majority, Warehouse warehouse, Supplier<ClaimBuilder> builder) {
    private record Listing(List<Index> indexes) {}

    /** @param keys of the standing runs */
    private record Index(String name, String columns, long keys, List<Holder> runs) {}

    /** @param claims declared, adopted, skipped, forgotten, released if the run is replaced, or, if it only looks like the index's runs, excused or lacking */
    private record Holder(String key, String claims, long keys, Amendment.@Nullable Duplicates duplicates) {}

    private record Forgotten(
            String index, List<String> forgotten, @Nullable String warning) {}

    /** It has no options, and refuses any. */
    private record Start() {}

    /** An index as the routes name it: in a project, with that project's prefix. */
    private record Name(String project, String index) {
        String full() {
            return Project.fullName(project, index);
        }
    }

    public List<Route> routes() {
        return List.of(
                Route.get("/v1/indexes", request -> Optional.of(list(request.caller())))
                        .inProjects(Route.Reach.OWN_PART),
                Route.post("/v1/indexes/adopt", request -> Optional.of(adopt(request)))
                        .inProjects(Route.Reach.OWN_PART),
                Route.post("/v1/indexes/*/start", request -> Optional.of(start(nameIn(request), request)))
                        .inProjects(Route.Reach.OWN_NAMES),
                Route.post("/v1/indexes/*/forget", request -> Optional.of(forget(nameIn(request), request)))
                        .inProjects(Route.Reach.OWN_NAMES));
    }

    private Name nameIn(Request request) {
        builder.get().publisher().requireInStep();
        String project = majority.readFresh(view -> view.ownerOf(request.argument()));
        return new Name(project, Project.shortName(project, request.argument()).toLowerCase(Locale.ROOT));
    }

    private Map<String, String> start(Name name, Request request) {
        var _ = request.body().isBlank() ? null : request.bodyAs(Start.class);
        AdoptionRequest.require(
                name.index.matches("\\w{1,100}"),
                "'%s' is neither the name of an index, nor a project's name, a slash and that.".formatted(name.full()));
        builder.get().publisher().amend(List.of(new Amendment.Opened(name.project, name.index)));
        return Map.of("started", name.full());
    }

    private Listing list(Caller caller) {
        builder.get().publisher().requireInStep();
        return new Listing(majority.readFresh(view -> view.publishedAnywhere().toList()).stream()
                .filter(published -> caller.sees(Project.prefixOf(published.project())))
                .flatMap(published -> indexesIn(published).stream())
                .toList());
    }

    private static List<Index> indexesIn(PublishedRuns published) {
        Indexes indexes = published.indexes();
        return Lists.map(indexes.names(), name -> {
            List<Holder> runs = Lists.map(
                    indexes.entriesOf(name),
                    entry -> published.stands(entry.run())
                            ? new Holder(
                                    entry.run().key(),
                                    entry.origin().name().toLowerCase(Locale.ROOT),
                                    entry.claims() == null ? 0 : entry.claims().count(),
                                    entry.duplicates())
                            : new Holder(entry.run().key(), "released", 0, null));
            return new Index(
                    Project.fullName(published.project(), name),
                    KeyColumn.describe(indexes.columnsOf(name)),
                    runs.stream().mapToLong(Holder::keys).sum(),
                    Lists.join(
                            runs,
                            Lists.map(
                                    List.copyOf(new Gaps(published, name).all().entrySet()),
                                    run -> new Holder(
                                            run.getKey().key(), run.getValue() ? "lacking" : "excused", 0, null))));
        });
    }

    private AdoptionRequest.Outcome adopt(Request request) {
        IndexRequests.Adopt wish = request.bodyAs(IndexRequests.Adopt.class);
        ClaimBuilder ofThisTerm = builder.get();
        ofThisTerm.publisher().requireInStep();
        return new AdoptionRequest(
                        ofThisTerm, wish, new Border(majority).pass(wish.pipeline(), wish.names(), request.caller()))
                .perform();
    }

    /** The files go last, and with them any that an interrupted call, or a second adoption, has left for these runs. */
    private Forgotten forget(Name given, Request request) {
        IndexRequests.Forget wish = request.bodyAs(IndexRequests.Forget.class);
        String name = given.index;
        // A worker that misses claims advises this command, and knows only the run's key and the index's short name.
        Name named = given.project.isEmpty() && !wish.runs().isEmpty()
                ? new Name(majority.read(view -> view.ownerOf(wish.runs().getFirst())), name)
                : given;
        RecordedAnswers answers = new RecordedAnswers(majority);
        if (answers.hasChosen("forget", request)) {
            // The first try's entry must not land after this one has been refused.
            builder.get().publisher().writeEmptyEntry();
        }
        PublishedRuns published = majority.readFresh(view -> view.published(named.project));
        List<String> keys = answers.chosenOnce("forget", request, () -> chosenBy(wish, name, published));
        // A repeat whose first try got this far must not be refused for a run that has started since.
        if (published.indexes().entriesOf(name).stream()
                .anyMatch(entry -> entry.origin() != Indexes.Origin.FORGOTTEN
                        && keys.contains(entry.run().key()))) {
            requireUnused(named.project, name);
            builder.get().publisher().amend(Lists.map(keys, key -> new Amendment.Forgotten(key, name)));
        }
        try {
            published.indexes().foldersOf(name, keys).forEach(warehouse.claims()::delete);
            return new Forgotten(named.full(), keys, null);
        } catch (ReckonException e) {
            return new Forgotten(
                    named.full(),
                    keys,
                    "The claims no longer count, but their files stay until this command can delete them. "
                            + e.getMessage());
        }
    }

    private static List<String> chosenBy(IndexRequests.Forget wish, String name, PublishedRuns published) {
        List<String> holders = published.indexes().entriesOf(name).stream()
                .filter(entry -> entry.origin() != Indexes.Origin.SKIPPED)
                .map(entry -> entry.run().key())
                .toList();
        Stream.concat(wish.runs().stream(), Stream.ofNullable(wish.before()))
                .filter(key -> !holders.contains(key))
                .map(key -> "Run '" + key + "' has no")
                .findFirst()
                .or(() -> Optional.of("No run has").filter(_ -> holders.isEmpty()))
                .ifPresent(start -> {
                    throw new ReckonException(
                            ReckonException.Kind.USAGE, start + " claims in a unique index " + name + ".");
                });
        if (wish.before() != null) {
            return published.indexes().earlierThan(wish.before(), holders);
        }
        return wish.runs().isEmpty() ? holders : Lists.distinct(wish.runs());
    }

    /** The run would lose its night's work, and a committed one could not be made again. */
    private void requireUnused(String project, String name) {
        Publisher publisher = builder.get().publisher();
        majority.read(view -> view.runs().stream()
                        .filter(run -> run.state() == Run.State.RUNNING
                                || (run.state() == Run.State.COMMITTED
                                        && publisher.visibleAtMillis(run.id()).isEmpty()))
                        .filter(run -> run.profile().project().equals(project)
                                && view.published(project)
                                        .indexes()
                                        .touchedBy(run.profile())
                                        .contains(name))
                        .map(Run::key)
                        .findFirst())
                // An adoption reads the claims under another name.
                .or(() -> builder.get().planner().awaitedAdoptions.entrySet().stream()
                        .filter(adoption -> adoption.getValue().index().equals(name)
                                && Project.namedBy(adoption.getKey()).equals(project))
                        .map(Map.Entry::getKey)
                        .findFirst())
                .ifPresent(key -> {
                    throw new ReckonException(
                            ReckonException.Kind.USAGE,
                            "Run '%s' is using the unique index %s. Try again when it has ended.".formatted(key, name));
                });
    }
}
