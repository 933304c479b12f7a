package reckon.coordinator.query;

import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reckon.api.ApiJson;
import reckon.api.Caller;
import reckon.api.PipelineRequest;
import reckon.api.QueryRequest;
import reckon.api.Request;
import reckon.api.Route;
import reckon.api.RunStatus;
import reckon.coordinator.admission.Admission;
import reckon.coordinator.admission.Submission;
import reckon.coordinator.member.Majority;
import reckon.coordinator.member.RecordedAnswers;
import reckon.coordinator.planning.ComparedRuns;
import reckon.coordinator.project.Border;
import reckon.coordinator.project.GuestRoots;
import reckon.input.pin.PublishedFile;
import reckon.input.store.OpenFile;
import reckon.input.store.Store;
import reckon.ledger.Command;
import reckon.ledger.Run;
import reckon.net.Sha256;
import reckon.plan.Lists;
import reckon.plan.Mounts;
import reckon.plan.Priority;
import reckon.plan.Project;
import reckon.plan.ReckonException;
import reckon.plan.TokenRole;
import reckon.plan.Trials;
import reckon.sql.apart.Binders;
import reckon.sql.bind.BindSettings;
import reckon.sql.script.Query;
import reckon.warehouse.Warehouse;
import tools.jackson.databind.node.ObjectNode;

/**
 * The routes of queries. A query is a trial, so it takes no key or turn, and outlasts faults as any run does. The leader
 * only passes pieces of its files on, so a result of any size costs it little memory.
 *
 * @param admission throws unless this coordinator leads, as does {@code status}
 */
public record QueryApi(
        Majority majority,
        Warehouse warehouse,
        String warehouseAddress,
        GuestRoots guests,
        Supplier<Admission> admission,
        BiFunction<Run, Caller, RunStatus> status) {
    private static final String FILE = "the query";
    private static final int KEY_DIGITS = 12;
    private static final int PIECE_BYTES = 4 << 20;

    private record Result(List<Part> files) {}

    private record Part(long rows, long bytes, @Nullable Integer crc32c) {}

    public List<Route> routes() {
        return Lists.map(
                List.of(
                        Route.post("/v1/queries", request -> Optional.of(submit(request)))
                                .inProjects(Route.Reach.OWN_PART),
                        Route.get(
                                        "/v1/queries/*/files",
                                        request -> find(request).map(this::list))
                                .inProjects(Route.Reach.OWN_NAMES),
                        Route.get(
                                        "/v1/queries/*/files/*",
                                        request -> find(request).flatMap(run -> piece(run, request)))
                                .inProjects(Route.Reach.OWN_NAMES),
                        Route.postAnew(
                                        "/v1/queries/*/close",
                                        request -> find(request).map(this::close))
                                .inProjects(Route.Reach.OWN_NAMES)),
                route -> route.openTo(TokenRole.ANALYST));
    }

    private RunStatus submit(Request request) {
        Admission ofThisTerm = admission.get();
        QueryRequest query = request.bodyAs(QueryRequest.class);
        Caller caller = request.caller();
        // It bills nothing, so it may see stale tables and replaced runs as they are published.
        ObjectNode fields = ApiJson.MAPPER
                .<ObjectNode>valueToTree(query)
                .put("file", FILE)
                .put("sql", Query.asPipeline(FILE, query.sql()))
                .put("input", Objects.requireNonNullElse(query.input(), PipelineRequest.NO_INPUT))
                .put("dry_run", true)
                .put("allow_stale", true)
                .put("read_replaced", true);
        PipelineRequest pipeline =
                guests.pass(new Border(majority).pass(Request.convert(fields, PipelineRequest.class), caller), caller);
        caller.requireRightTo(Priority.parse(pipeline.priority()));
        if (query.input() == null) {
            requireNoInput(pipeline);
        }
        String ticket = RecordedAnswers.ticketOf("query", request)
                .orElseGet(() -> Sha256.of(UUID.randomUUID().toString()));
        String key = Project.fullName(pipeline.project(), Trials.QUERY_PREFIX + ticket.substring(0, KEY_DIGITS));
        return status.apply(ofThisTerm.admit(pipeline, Submission.ticketFor(key, ticket), caller.name()), caller);
    }

    private static void requireNoInput(PipelineRequest pipeline) {
        Mounts mounts = Mounts.of(pipeline.root());
        Binders.SHARED
                .sourcesOf(
                        FILE,
                        pipeline.sql(),
                        new BindSettings(pipeline.variables(), Instant.now(), pipeline.timeZone()))
                .stream()
                .filter(spec -> !spec.published())
                .flatMap(spec -> spec.globs().stream())
                .filter(path -> !mounts.has(path))
                .findFirst()
                .ifPresent(path -> {
                    throw mistake(
                            "The query reads " + path + ", so give --input with the place that this path is under.");
                });
    }

    private Optional<Run> find(Request request) {
        var _ = admission.get();
        String key = request.argument();
        Optional<Run> query = majority.read(view -> view.run(key))
                .or(() -> majority.readFresh(view -> view.run(key)))
                .filter(Audience::isQuery);
        query.ifPresent(run -> Audience.requireCaller(run, request.caller()));
        return query;
    }

    private Result list(Run query) {
        return new Result(Lists.map(
                filesOf(query),
                file -> new Part(
                        file.written().rows(),
                        file.written().bytes(),
                        file.written().checksum())));
    }

    private List<PublishedFile> filesOf(Run query) {
        if (query.state() != Run.State.TRIED) {
            throw mistake("The query has no result, since it is still under way or has failed.");
        }
        return new ComparedRuns(majority, warehouse, warehouseAddress)
                .tablesOf(query).stream()
                        .flatMap(List::stream)
                        .filter(file -> file.written().table().equals(Query.TABLE))
                        .toList();
    }

    private Optional<Route.Page> piece(Run query, Request request) {
        long position = numberIn(request.arguments().getLast());
        long offset = numberIn(request.query().getOrDefault("offset", "0"));
        return filesOf(query).stream().skip(position).findFirst().map(file -> {
            Store staging = Store.at(Warehouse.stagingOf(warehouseAddress), true);
            Store.Entry entry = staging.find(file.path(), file.written())
                    .orElseThrow(() ->
                            new ReckonException(ReckonException.Kind.DATA, "The query's result is gone. Ask again."));
            try (OpenFile open = staging.open(entry)) {
                int length = Math.clamp(open.size() - offset, 0, PIECE_BYTES);
                return new Route.Page(Route.Page.BYTES, length == 0 ? new byte[0] : open.read(offset, length));
            }
        });
    }

    private static long numberIn(String text) {
        if (!text.matches("[0-9]{1,18}")) {
            throw mistake("a file and its offset are given as numbers from 0, and not as '" + text + "'");
        }
        return Long.parseLong(text);
    }

    private Object close(Run query) {
        if (query.state().isUndecided()) {
            majority.apply(new Command.Cancel(query.key()));
        }
        majority.apply(new Command.Expire(query.id()));
        return ApiJson.MAPPER.createObjectNode().put("closed", query.key());
    }

    private static ReckonException mistake(String message) {
        return new ReckonException(ReckonException.Kind.USAGE, message);
    }
}
