package reckon.coordinator.admission;

import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import reckon.api.NotLeaderException;
import reckon.coordinator.commit.Publisher;
import reckon.coordinator.member.Majority;
import reckon.coordinator.planning.LastSeen;
import reckon.input.Parallel;
import reckon.ledger.Reply;
import reckon.plan.PlanningThread;
import reckon.plan.Retention;

/** What must hold of the ledger and the warehouse for a submission's plan to count. Its methods block. */
record Preflight(Majority majority, Publisher publisher) {
    /** The key's place is checked while the plan is made, and what is wrong with the warehouse comes before all else. */
    <T> T around(Ticket ticket, Supplier<T> planning) {
        String key = ticket.submission.key();
        ticket.laps.time("warehouse", () -> publisher.requireInStep(key));
        // Whatever else might be said of it rests on the same comparison.
        majority.read(view -> view.unlessComparedHere(key, ticket.comparedWith)).ifPresent(Intake::admitted);
        if (!majority.read(view -> view.ownerOf(key))
                .equals(ticket.submission.request().project())) {
            // A recovery has brought the project back since the request passed the border, which its repeat passes
            // anew.
            throw new NotLeaderException("the ledger has learnt of the key's project meanwhile", null);
        }
        LastSeen.require(ticket.submission.request(), majority);
        CompletableFuture<String> place = Parallel.start("place-check", () -> {
            publisher.checkPlaceOf(key);
            return key;
        });
        try {
            refuseIfRetired(key);
            return PlanningThread.call(planning, () -> {
                if (place.isDone()) {
                    var _ = Parallel.await(place);
                }
                requireWanted(ticket);
            });
        } finally {
            var _ = Parallel.await(place);
        }
    }

    /** Its input may be long gone, and that should not be the answer. */
    private void refuseIfRetired(String key) {
        if (majority.read(view -> view.run(key))
                .filter(run -> run.state().isCommitted() && run.retention() != Retention.KEPT)
                .isPresent()) {
            throw Majority.asMistake(Reply.Refused.retired(key));
        }
    }

    /** A submission whose key has a run gets that run for its answer, however late. */
    private void requireWanted(Ticket ticket) {
        ticket.whyUnwanted(Instant.now())
                .filter(_ -> majority.read(view -> view.unfailedRun(ticket.submission.key()))
                        .isEmpty())
                .ifPresent(cause -> {
                    throw cause;
                });
    }
}
