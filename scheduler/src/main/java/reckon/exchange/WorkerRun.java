package reckon.exchange;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.ScratchUse;
import reckon.plan.TaskReport;
import reckon.plan.revise.Inheritance;
import reckon.protocol.Lag;
import reckon.protocol.Order;
import reckon.protocol.PeerMessage;
import reckon.protocol.PeerMessage.Errand;
import reckon.protocol.Renumbering;
import reckon.protocol.Report;
import reckon.protocol.Result;
import reckon.protocol.RunShape;
import reckon.protocol.Topology;

/** One run on one worker: hands each event to the part that deals with it. */
final class WorkerRun {
    /** An attempt that has left its slot, and has yet to make its files durable. */
    private record Storing(Job job, @Nullable Output output, Report.Storing report) {}

    final RunContext context;
    private final Slots slots;
    final Folding folding;
    private final Collector collector;
    private final Inbox inbox;
    private final Outbox outbox;
    private final Routes routes;
    private final Transit transit;
    private final Broadcasts broadcasts;
    private final Outputs outputs;
    private final Replication replication;
    private final Pushes pushes;
    private final HeldPushes held;
    private final Handovers handovers;
    private final Withholding withholding;
    private final Map<Long, Gathering> attempts = new LinkedHashMap<>();
    private final Map<Long, Storing> storing = new LinkedHashMap<>();
    private final Map<Long, Result> remembered = new LinkedHashMap<>();

    /** The edges that are kept only while there is room. */
    private final List<Integer> spare = new ArrayList<>();

    private Order.@Nullable Tally tally;
    private boolean hasReportedDiskFull;
    private ScratchUse reportedScratch = ScratchUse.NONE;

    WorkerRun(RunContext context, Slots slots) {
        this.context = context;
        this.slots = slots;
        folding = new Folding(this);
        inbox = new Inbox(context, this::entered);
        outbox = new Outbox(context);
        routes = new Routes(context, inbox, outbox);
        transit = new Transit(context, routes, this::hasTaskOfStage);
        broadcasts = new Broadcasts(context, inbox, outbox);
        collector = new Collector(context, broadcasts, routes::isRead);
        outputs = new Outputs(context, inbox, routes);
        replication = new Replication(context, outbox, outputs);
        pushes = new Pushes(context, outputs, routes, broadcasts);
        handovers = new Handovers(context, outbox, outputs, pushes);
        held = new HeldPushes(context, pushes, routes, this::hasTaskOfStage);
        withholding = new Withholding(context, routes, message -> take(message, List.of()));
    }

    private void entered(Block block, Slot slot) {
        folding.arrived(block, slot);
        collector.take(block, slot);
    }

    void obey(Order.InRun order) {
        switch (order) {
            case Order.SendShape _ -> context.session.report(new Report.Shape(context.name, context.shape()));
            case Order.Adopt adopt -> reshape(adopt.shape());
            case Order.Reshape change -> {
                if (change.previousId() == context.shape().id()) {
                    reshape(context.shape().after(change));
                } else if (change.id() > context.shape().id()) {
                    context.session.report(new Report.NeedPlan(context.name));
                }
            }
            case Order.Assign assign -> {
                assign.inputs().forEach(input -> routes.markRead(input.edge()));
                var sources = new Need.Sources(inbox, outputs, routes, withholding);
                var attempt = new Gathering(assign, context, sources, job -> slots.add(job, this));
                attempts.put(assign.attempt(), attempt);
                attempt.begin();
            }
            case Order.Located located ->
                withNeed(
                        located.attempt(),
                        located.edge(),
                        need -> located.sources().forEach(need::pull));
            case Order.Tally latest -> tally = latest;
            case Order.Remember remember -> remember.results().forEach(each -> remembered.put(each.attempt(), each));
            case Order.Cancel cancel -> cancel(cancel.attempt());
            case Order.HandOver handOver -> handovers.give(handOver);
            case Order.AboutCopies question -> context.effects.examine(question);
            case Order.Store store -> context.effects.store(new Checkpoint(store, context, outputs));
            case Order.Hurry hurry -> hurry(hurry.attempt());
            case Order.Release release -> {
                release.edges().forEach(this::free);
                spare.addAll(release.spare());
            }
        }
        flush();
    }

    private void free(int edge) {
        routes.markRead(edge);
        folding.forget(edge);
        inbox.release(edge);
        outputs.release(edge);
    }

    private void reshape(RunShape next) {
        RunShape before = context.shape();
        List<String> gone = Lists.filter(next.avoided(), address -> !context.avoided.contains(address));
        context.reshape(next);
        if (next.roster().size() != before.roster().size()) {
            context.effects.keepConnected(context.neighbours());
        }
        gone.forEach(outbox::drop);
        routes.avoid(gone);
        handovers.avoid(gone);
        transit.reshaped();
        broadcasts.reshaped();
        if (!gone.isEmpty()) {
            broadcasts.mendTrees();
        }
        pushes.follow(before);
        withholding.follow(before);
        eachNeed(need -> need.avoid(gone));
        replication.tick();
    }

    void receive(PeerMessage message, List<Page> pages) {
        take(message, pages);
        flush();
    }

    private void take(PeerMessage message, List<Page> pages) {
        switch (message) {
            case PeerMessage.Blocks blocks -> {
                boolean stored = inbox.assemble(blocks, pages, this::arrived);
                reply(blocks, new PeerMessage.Ack(context.name, context.self, blocks.sequence(), stored));
            }
            case PeerMessage.Ack ack -> outbox.acknowledged(ack);
            case PeerMessage.Fetch fetch -> serve(fetch);
            case PeerMessage.Onward onward -> context.effects.send(onward.to(), onward.message());
            case PeerMessage.Fetching answer ->
                withNeed(answer.consumer(), answer.edge(), need -> need.answered(answer));
            case PeerMessage.HandedOver handed -> handovers.take(handed.result());
            case PeerMessage.Seal seal -> replication.seal(seal);
            case PeerMessage.Sealed sealed -> replication.sealed(sealed);
            case PeerMessage.Withheld notice -> {
                context.withholders
                        .computeIfAbsent(notice.edge(), _ -> new LinkedHashSet<>())
                        .add(notice.from());
                eachNeed(Need::call);
            }
            case PeerMessage.Call call -> withholding.answer(call);
        }
    }

    private void flush() {
        transit.passOnIfDue();
        outbox.flush();
    }

    private void serve(PeerMessage.Fetch fetch) {
        Order.Source absent =
                outputs.serve(fetch.from(), fetch.edge(), fetch.partition(), fetch.wanted(), fetch.byRelay());
        var answer = new PeerMessage.Fetching(context.name, context.self, fetch.consumer(), fetch.edge(), absent);
        if (!fetch.byRelay()) {
            reply(fetch, answer);
        } else if (absent.producers().length > 0) {
            routes.sendByRelay(fetch.from(), answer);
        }
    }

    private void reply(PeerMessage question, PeerMessage answer) {
        context.effects.send(question.from(), answer);
    }

    private void arrived(Errand errand, Block block) {
        switch (errand.purpose()) {
            case INBOX -> inbox.offer(block);
            case RELAY, COLUMN, ROW -> broadcasts.relay(block, errand);
            case ONWARD -> transit.take(block, errand.target());
            case REPLICA -> outputs.of(block.attempt).put(block.retain());
        }
    }

    void started(Job job) {
        attemptOf(job).started = true;
        var started =
                new Report.Started(context.name, job.attempt(), job.inputBytes(), job.foldedMillis, 0, job.passes());
        if (context.shape().topology() == Topology.GRID) {
            context.session.reportSoon(started);
        } else {
            context.session.report(started);
        }
    }

    /** Its blocks leave now, and count at once. Durable ones are copied after the upload, and until then the task stays wanted. */
    void computed(Job job, TaskReport report, long millis) {
        Output output = release(job, report, millis);
        var progress = new Report.Storing(context.name, job.attempt(), output == null ? null : output.result);
        storing.put(job.attempt(), new Storing(job, output, progress));
        if (output != null) {
            context.session.report(progress);
        }
        flush();
    }

    void finished(Job job, TaskReport report, long millis) {
        Storing stored = storing.remove(job.attempt());
        Output output = stored == null ? release(job, report, millis) : stored.output();
        if (output != null && !job.isCancelled()) {
            output.result = Objects.requireNonNull(output.result).with(report);
            replication.begin(output.result, output);
        }
        flush();
    }

    /** Lets go of a job's input, and sends its blocks on their way. Null if it was cancelled. */
    private @Nullable Output release(Job job, TaskReport report, long millis) {
        Output output = job.isCancelled() ? null : job.complete(report, millis);
        if (output != null) {
            outputs.add(job.attempt(), output);
            job.charge(context.blockRoom, context.shape());
            withholding.add(output);
            reportScratch();
            if (job.assign.push()) {
                outputs.forward(job.stage(), output);
                held.add(Objects.requireNonNull(output.result));
            } else {
                pushes.pushRemade(job.stage(), output);
            }
        }
        close(attemptOf(job), output != null);
        held.pushIfDue();
        return output;
    }

    private void reportScratch() {
        ScratchUse use = context.effects.scratchOf(context.name);
        if (!use.equals(reportedScratch)) {
            reportedScratch = use;
            context.session.report(new Report.ScratchUsed(context.name, use));
        }
    }

    void failed(Job job, ReckonException.Kind kind, String cause) {
        if (storing.remove(job.attempt()) != null) {
            if (!job.isCancelled()) {
                context.session.report(new Report.Failed(context.name, job.attempt(), kind, cause));
            }
            return;
        }
        Gathering attempt = attemptOf(job);
        // Whatever the task made of an input that could not be read, another attempt can fetch it again.
        boolean wasDamaged = attempt.dropDamaged();
        if (!job.isCancelled()) {
            context.session.report(new Report.Failed(
                    context.name, job.attempt(), wasDamaged ? ReckonException.Kind.TRANSIENT : kind, cause));
        }
        close(attempt, false);
        if (wasDamaged) {
            job.assign.inputs().forEach(input -> folding.forget(input.edge()));
            eachNeed(Need::askAgain);
        }
    }

    private void hurry(long id) {
        Storing stored = storing.get(id);
        if (stored != null) {
            stored.job().hurry();
        }
    }

    private void cancel(long id) {
        replication.cancel(id);
        Storing stored = storing.get(id);
        if (stored != null) {
            stored.job().cancel();
        }
        Gathering attempt = attempts.get(id);
        if (attempt == null) {
            return;
        }
        if (attempt.job != null) {
            attempt.job.cancel();
            slots.remove(attempt.job);
        }
        if (!attempt.started) {
            close(attempt, false);
        }
    }

    private void close(Gathering attempt, boolean finished) {
        attempts.remove(attempt.assign.attempt());
        attempt.close(finished);
    }

    void synced(long attempt, boolean synced) {
        replication.synced(attempt, synced);
        flush();
    }

    void diskFull(String cause) {
        if (!hasReportedDiskFull) {
            hasReportedDiskFull = true;
            context.session.report(new Report.DiskFull(context.name, cause));
        }
    }

    void disconnected(String address) {
        outbox.disconnected(address);
        flush();
    }

    void tick() {
        if (!spare.isEmpty() && context.effects.isShortOfRoom()) {
            free(spare.removeFirst());
        }
        held.pushIfDue();
        collector.tick();
        outbox.tick();
        eachNeed(Need::tick);
        for (Gathering attempt : attempts.values()) {
            if (attempt.job != null && attempt.job.takeMultiplied()) {
                context.session.report(new Report.Multiplied(context.name, attempt.assign.attempt()));
            }
        }
        replication.tick();
        flush();
    }

    Report.Holding holding() {
        List<Report.Active> active = new ArrayList<>(replication.active());
        for (Gathering attempt : attempts.values()) {
            if (attempt.job == null || !attempt.job.isCancelled()) {
                Order.Assign assign = attempt.assign;
                active.add(new Report.Active(
                        assign.attempt(),
                        assign.stage(),
                        assign.task(),
                        attempt.started,
                        null,
                        assign.restore() != null));
            }
        }
        storing.values().stream()
                .filter(each -> !each.job().isCancelled())
                .forEach(each -> active.add(new Report.Active(
                        each.job().attempt(), each.job().stage(), each.job().task(), true, each.report())));
        return new Report.Holding(
                context.name, context.shape().id(), outputs.results(), active, tally, List.copyOf(remembered.values()));
    }

    void sessionOpened() {
        hasReportedDiskFull = false;
        reportedScratch = ScratchUse.NONE;
        eachNeed(Need::askAgain);
    }

    /** Jobs that are executing still return to it. */
    void end() {
        List.copyOf(attempts.keySet()).forEach(this::cancel);
        storing.keySet().forEach(this::cancel);
        folding.clear();
        collector.close();
        transit.close();
        broadcasts.close();
        routes.close();
        outbox.close();
        outputs.close();
        inbox.close();
    }

    void inherit(WorkerRun earlier, Inheritance inheritance) {
        var ids = new Renumbering(earlier.context.shape(), context.shape(), inheritance);
        for (Result result : Lists.filter(earlier.outputs.results(), each -> inheritance.keeps(each.stage()))) {
            outputs.add(result.attempt(), earlier.outputs.of(result.attempt()).inheritedAs(ids));
            replication.inherit(earlier.replication, ids.of(result));
        }
    }

    Lag lag() {
        return outbox.lag();
    }

    boolean isSending() {
        return outbox.isSending();
    }

    boolean hasAttempts() {
        return !attempts.isEmpty() || !storing.isEmpty() || folding.isBusy();
    }

    private boolean hasTaskOfStage(int stage) {
        return attempts.values().stream().anyMatch(attempt -> attempt.assign.stage() == stage);
    }

    private Gathering attemptOf(Job job) {
        return Objects.requireNonNull(attempts.get(job.attempt()));
    }

    private void eachNeed(Consumer<Need> action) {
        attempts.values().forEach(attempt -> attempt.needs().forEach(action));
    }

    private void withNeed(long id, int edge, Consumer<Need> action) {
        Gathering attempt = attempts.get(id);
        if (attempt != null) {
            attempt.needs().stream().filter(need -> need.slot.edge == edge).forEach(action);
        }
    }
}
