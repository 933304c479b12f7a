package reckon.coordinator.project;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import reckon.api.Caller;
import reckon.api.Request;
import reckon.api.Route;
import reckon.coordinator.commit.Publisher;
import reckon.coordinator.member.Majority;
import reckon.input.site.InputRoots;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.plan.Lists;
import reckon.plan.Project;
import reckon.plan.ReckonException;
import reckon.plan.index.Amendment;
import reckon.warehouse.Warehouse;

/**
 * The routes that declare and list projects, and that keep their series apart from the others.
 *
 * @param publisher throws unless this coordinator leads
 */
public record ProjectApi(Majority majority, String warehouseAddress, Supplier<Publisher> publisher) {
    private static final int MOST_ROOTS = 100;

    record Wish(List<String> inputRoots) {
        Wish {
            inputRoots = Objects.requireNonNullElse(inputRoots, List.of());
        }
    }

    private record Shown(String name, List<String> inputRoots) {
        static Shown of(Project project) {
            return new Shown(project.name(), project.inputRoots());
        }
    }

    private record Listing(List<Shown> projects) {}

    public List<Route> routes() {
        return List.of(
                Route.get("/v1/projects", request -> Optional.of(list(request.caller())))
                        .inProjects(Route.Reach.OWN_PART),
                Route.post("/v1/projects/*", request -> Optional.of(declare(request, true))),
                Route.post("/v1/projects/*/update", request -> Optional.of(declare(request, false))),
                Route.post(
                                "/v1/series/*/separate",
                                request -> Optional.of(separate(request.argument(), request.caller())))
                        .inProjects(Route.Reach.OWN_NAMES));
    }

    private Map<String, String> separate(String series, Caller caller) {
        publisher.get().requireInStep();
        if (!majority.readFresh(view -> hasNamesake(series, caller, view))) {
            throw new ReckonException(ReckonException.Kind.USAGE, "There is no series '" + series + "'");
        }
        publisher.get().amend(List.of(new Amendment.Separated(series)));
        return Map.of("separate", series);
    }

    /** A project's series may have to be called separate before it can be started. A tenant learns of no other project's. */
    private static boolean hasNamesake(String series, Caller caller, LedgerView view) {
        String project = view.ownerOf(series);
        String name = Project.shortName(project, series);
        Stream<String> others = caller.isConfined() || project.isEmpty()
                ? Stream.of()
                : view.projects().stream().map(Project::name);
        return Stream.concat(Stream.of(project, Project.NONE), others)
                .anyMatch(place ->
                        view.committedEndOf(Project.fullName(place, name)).isPresent()
                                && view.ownerOf(Project.fullName(place, name)).equals(place));
    }

    private Listing list(Caller caller) {
        publisher.get().requireUpToDate();
        return new Listing(majority.readFresh(LedgerView::projects).stream()
                .filter(project -> caller.sees(Project.prefixOf(project.name())))
                .map(Shown::of)
                .toList());
    }

    /** The ledger decides, since only it knows every key. The answer waits for the logbook, from which a recovery learns. */
    private Shown declare(Request request, boolean isNew) {
        String name = request.argument();
        Project.checkName(name);
        List<String> roots = request.body().isBlank()
                ? List.of()
                : request.bodyAs(Wish.class).inputRoots();
        if (roots.size() > MOST_ROOTS) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE, "A project has at most " + MOST_ROOTS + " input roots");
        }
        roots.forEach(this::checkRoot);
        publisher.get().requireInStep();
        majority.require(
                new Command.Declare(name, roots.stream().distinct().sorted().toList(), isNew));
        Project project = new Border(majority).find(name);
        publisher.get().amend(List.of(new Amendment.Founded(project)));
        return Shown.of(project);
    }

    private void checkRoot(String root) {
        if (!root.matches("(/|s3://)[^\\x00]*")) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "An input root is an absolute path or an s3:// address, and not '" + root + "'");
        }
        List<String> shared = Lists.join(List.of(warehouseAddress), Warehouse.privatePlacesOf(warehouseAddress));
        if (InputRoots.isUnder(root, shared)
                || shared.stream().anyMatch(place -> InputRoots.isUnder(place, List.of(root)))) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "The input root %s overlaps the warehouse %s, which has the runs of every project. Give a narrower one."
                            .formatted(root, warehouseAddress));
        }
    }
}
