package reckon.coordinator;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import reckon.api.Caller;
import reckon.api.Request;
import reckon.api.Route;
import reckon.api.RunStatus;
import reckon.commit.Recovery;
import reckon.coordinator.commit.Publisher;
import reckon.coordinator.member.Majority;
import reckon.coordinator.member.Peers;
import reckon.coordinator.member.RecordedAnswers;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.ledger.Run;
import reckon.ledger.Token;
import reckon.net.Address;
import reckon.plan.Lists;
import reckon.plan.Project;
import reckon.plan.ReckonException;
import reckon.plan.published.Publication;
import reckon.plan.published.Receipt;
import reckon.raft.Member;

/**
 * The routes by which an operator repairs the ledger.
 *
 * @param leadership throws unless this coordinator leads
 */
record RepairApi(Majority majority, Peers peers, Supplier<Leadership> leadership) {
    record Replacement(String oldId, String newId, String address) {
        Replacement {
            if (oldId == null || newId == null || address == null) {
                throw new ReckonException(
                        ReckonException.Kind.USAGE, "the request needs `old_id`, `new_id` and `address`");
            }
        }
    }

    /** @param keepTokens whether the operator knows that the ledger has lost no revocation */
    record Wish(Boolean acceptLoss, List<String> publish, List<String> discard, Boolean keepTokens) {
        Wish {
            keepTokens = Objects.requireNonNullElse(keepTokens, false);
        }
    }

    private record CaughtUp(
            int learntRuns,
            SortedMap<String, Long> series,
            List<String> projects,
            List<String> revokedTokens,
            List<String> validTokens) {}

    List<Route> routes() {
        return List.of(
                Route.post(
                        "/v1/coordinators/replace", request -> Optional.of(replace(request.bodyAs(Replacement.class)))),
                Route.post(
                        "/v1/coordinators/recover",
                        _ -> Optional.of(await(majority.ledger().recover()))),
                Route.post("/v1/coordinators/catch-up", request -> Optional.of(catchUp(request))),
                new RecordedAnswers(majority)
                        .once(Route.post("/v1/runs/*/void", request -> makeVoid(leadership.get(), request.argument())))
                        .inProjects(Route.Reach.OWN_NAMES));
    }

    /**
     * A ledger that was restored with its warehouse shows nothing of the revocations that both have lost. So the tokens go,
     * but for the one that waits for this answer. A repeat spares those that were created since.
     */
    private CaughtUp catchUp(Request request) {
        Wish wish = request.bodyAs(Wish.class);
        Publisher publisher = leadership.get().publisher();
        List<String> before = validTokens();
        int learnt = publisher.recover(new Recovery.Choices(wish.acceptLoss(), wish.publish(), wish.discard()));
        List<String> doubted = wish.keepTokens()
                ? List.of()
                : new RecordedAnswers(majority)
                        .chosenOnce(
                                "doubted",
                                request,
                                () -> Lists.filter(
                                        validTokens(),
                                        name -> !name.equals(request.caller().name())));
        doubted.forEach(name -> majority.require(new Command.Revoke(name)));
        majority.changes().signal();
        List<String> valid = validTokens();
        return new CaughtUp(
                learnt,
                publisher.shownSeries(),
                Lists.map(majority.read(LedgerView::projects), Project::name),
                Stream.concat(before.stream(), doubted.stream())
                        .distinct()
                        .filter(name -> !valid.contains(name))
                        .toList(),
                valid);
    }

    private List<String> validTokens() {
        return majority.read(LedgerView::tokens).stream()
                .filter(token -> !token.revoked())
                .map(Token::name)
                .toList();
    }

    private Optional<RunStatus> makeVoid(Leadership leader, String key) {
        leader.publisher().requireUpToDate();
        while (true) {
            Optional<Run> run = majority.readFresh(view -> view.run(key));
            if (run.isEmpty() || run.get().state() == Run.State.VOID) {
                return run.map(found -> leader.views().status(found, Caller.CLUSTER));
            }
            leader.publisher().makeVoid(majority.read(view -> receiptToVoid(run.get(), view)));
        }
    }

    private static Receipt receiptToVoid(Run wanted, LedgerView view) {
        view.commitBefore(wanted.id()).ifPresent(first -> {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "Run '%s' only waits behind '%s'. Settle that one first.".formatted(wanted.key(), first.key()));
        });
        return view.unpublished().stream()
                .map(Publication::receipt)
                .filter(receipt -> receipt.runId().equals(wanted.id()))
                .findFirst()
                .orElseThrow(() -> new ReckonException(
                        ReckonException.Kind.USAGE,
                        "Run '%s' is not committed and waiting for the warehouse, so it cannot be made void."
                                .formatted(wanted.key())));
    }

    private Map<String, Boolean> replace(Replacement change) {
        majority.apply(new Command.NoOp());
        Member fresh = CoordinatorConfig.member(change.newId(), Address.parse(change.address()));
        long term = majority.ledger().leadingTerm();
        Map<String, Boolean> done;
        try {
            done = await(majority.ledger().replace(change.oldId(), fresh));
        } catch (ReckonException e) {
            // If the leadership has passed meanwhile, the client asks the next leader.
            majority.requireTerm(term);
            throw e;
        }
        // Workers that hear nothing now are told when they next probe.
        leadership
                .get()
                .scheduler()
                .workers()
                .forEach(view -> peers.tellCoordinators(view.worker().address()));
        return done;
    }

    private static Map<String, Boolean> await(CompletableFuture<Void> repair) {
        try {
            repair.join();
            return Map.of("done", true);
        } catch (CompletionException e) {
            throw e.getCause() instanceof ReckonException known
                    ? known
                    : new ReckonException(ReckonException.Kind.TRANSIENT, String.valueOf(e.getMessage()), e);
        }
    }
}
