package reckon.coordinator.planning;

import java.time.Instant;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import reckon.api.PipelineRequest;
import reckon.coordinator.commit.Publisher;
import reckon.coordinator.member.Laps;
import reckon.coordinator.member.Majority;
import reckon.coordinator.records.InputVersions;
import reckon.coordinator.running.SchedulerHost;
import reckon.input.catalog.AdmittedListing;
import reckon.input.catalog.Catalog;
import reckon.input.store.Unreadable;
import reckon.ledger.PublishedRuns;
import reckon.ledger.Run;
import reckon.plan.Lists;
import reckon.warehouse.Warehouse;
import tools.jackson.databind.node.ObjectNode;

/** Pins and plans requests for one term's workers and visible runs. It needs no key, and changes nothing. Its methods block. */
public record RequestPlanner(
        Majority majority, Warehouse warehouse, ClusterPlanning cluster, Publisher publisher, SchedulerHost scheduler) {
    public ObjectNode explain(PipelineRequest request) {
        LastSeen.require(request, majority);
        return with(request, Instant.now(), viewOf(request), _ -> {}, new Laps(), Planning::explain);
    }

    /** @param unreadable gets the files that are left out, since they cannot be opened */
    public Arrived arrived(
            PipelineRequest request,
            Instant now,
            SortedMap<String, Unreadable> unreadable,
            Consumer<Supplier<Arrived>> onFirstPart) {
        return cluster.arrived(request, now, () -> viewOf(request), scheduler, unreadable, onFirstPart);
    }

    public <T> T planWithoutClaims(
            PipelineRequest request, Instant now, UnaryOperator<PublishedView> scene, Function<Planning, T> work) {
        return with(request, now, scene.apply(viewOf(request).withoutClaims()), _ -> {}, new Laps(), work);
    }

    /** @param narrowing holds the catalog to files that were pinned before */
    public <T> T with(
            PipelineRequest request,
            Instant now,
            PublishedView published,
            Consumer<Catalog> narrowing,
            Laps laps,
            Function<Planning, T> work) {
        return cluster.with(request, now, published, narrowing, scheduler, laps, work);
    }

    /** The input of a request that cannot be bound, as it is now. */
    public AdmittedListing list(PipelineRequest request, Instant now) {
        return cluster.list(request, now, scheduler);
    }

    public InputVersions versionsOf(PipelineRequest request) {
        return new InputVersions(warehouse.records(), cluster.inputOf(request, scheduler));
    }

    public PublishedRuns visibleRuns(String project) {
        publisher.awaitFirstPass();
        record Read(PublishedRuns visible, PublishedRuns committed, List<Run> waiting) {}
        Read read = majority.read(view -> new Read(
                view.visible(project),
                view.published(project),
                view.unpublished().stream()
                        .flatMap(run -> view.runById(run.receipt().runId()).stream())
                        .toList()));
        List<Run> shown = Lists.filter(
                read.waiting,
                run -> run.profile().project().equals(project)
                        && publisher.visibleAtMillis(run.id()).isPresent());
        return read.visible.plus(shown, read.committed);
    }

    private PublishedView viewOf(PipelineRequest request) {
        return new PublishedView(visibleRuns(request.project()), warehouse, request.key(), request.replaces());
    }
}
