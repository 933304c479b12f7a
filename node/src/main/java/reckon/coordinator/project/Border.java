package reckon.coordinator.project;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import reckon.api.Caller;
import reckon.api.PipelineRequest;
import reckon.coordinator.member.Majority;
import reckon.input.site.InputRoots;
import reckon.ledger.ContinuedSeries;
import reckon.plan.Lists;
import reckon.plan.Project;
import reckon.plan.ReckonException;

/** Puts a request into its project, and refuses one that reaches beyond it. Its methods block. */
public record Border(Majority majority) {
    public PipelineRequest pass(PipelineRequest request, Caller caller) {
        return pass(request, List.of(), caller);
    }

    /**
     * The project is the token's, or else the one that the request names, or else that of its keys.
     *
     * @param moreKeys keys or patterns that come with the request
     */
    public PipelineRequest pass(PipelineRequest request, List<String> moreKeys, Caller caller) {
        List<String> keys = Lists.join(
                Stream.of(request.key(), request.replaces())
                        .filter(Objects::nonNull)
                        .toList(),
                moreKeys);
        if (caller.isConfined() && !List.of(Project.NONE, caller.project()).contains(request.project())) {
            throw caller.refusal("the request names the project " + request.project());
        }
        String project = Stream.concat(
                        Stream.of(caller.project(), request.project()),
                        keys.stream().limit(1).map(this::ownerOf))
                .filter(name -> !name.isEmpty())
                .findFirst()
                .orElse(Project.NONE);
        if (!project.isEmpty()) {
            Project found = find(project);
            // One outside may be named beside the project's own, which may continue it.
            request.lastSeen().keySet().stream()
                    .filter(series -> !request.lastSeen().containsKey(Project.fullName(project, series))
                            || (caller.isConfined() && !isContinued(series, project)))
                    .forEach(series -> requireIn(project, series, caller));
            if (caller.isConfined()) {
                requireInRoots(request, found, caller);
            }
        }
        keys.forEach(key -> requireIn(project, key, caller));
        return request.in(project);
    }

    /** A leader that is cut off may not have heard of it. */
    Project find(String name) {
        return majority.read(view -> view.project(name))
                .or(() -> majority.readFresh(view -> view.project(name)))
                .orElseThrow(() -> mistake("There is no project '" + name + "'"));
    }

    private boolean isContinued(String series, String project) {
        return majority.read(view -> new ContinuedSeries(view).continuedBy(project))
                .containsKey(series);
    }

    private String ownerOf(String fullName) {
        return majority.read(view -> view.ownerOf(fullName));
    }

    private void requireIn(String project, String fullName, Caller caller) {
        caller.requireOwn(fullName);
        String owner = ownerOf(fullName);
        if (!owner.equals(project)) {
            throw mistake(
                    "'%s' is %s, and this request is %s. The keys and series of a project begin with its name and a slash."
                            .formatted(fullName, Project.describe(owner), Project.describe(project)));
        }
    }

    /** No path or link leads out of an input or a mount, so these are all that a run can read. */
    private static void requireInRoots(PipelineRequest request, Project project, Caller caller) {
        if (request.inputOnWorkers()) {
            throw caller.refusal("cannot read the workers' own disks");
        }
        for (String place :
                Lists.join(List.of(request.input()), request.mounts().values())) {
            if (!List.of("", PipelineRequest.NO_INPUT).contains(place)
                    && !InputRoots.isUnder(place, project.inputRoots())) {
                throw caller.refusal(
                        "%s is under none of its input roots, once links are followed: %s. An operator gives them with `reckon project update %s --input-root PLACE`."
                                .formatted(place, project.inputRoots(), project.name()));
            }
        }
    }

    private static ReckonException mistake(String message) {
        return new ReckonException(ReckonException.Kind.USAGE, message);
    }
}
