package reckon.schedule;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import reckon.plan.Lists;
import reckon.plan.Plural;
import reckon.protocol.Order;
import reckon.protocol.Report;

/**
 * Uses the input on machines that missed the run's survey. Their copies were never compared with the pinned ones, so such a
 * machine gets a task only with a <i>voucher</i>: the checksums of the task's bytes in a pinned copy. They come from the
 * task's first attempt, or from a holder that is asked for them. Nothing here outlives a leader, and nothing needs to.
 */
final class LateCopies {
    private static final int VOUCHED_TASKS_A_SLOT = 2;

    private record Request(Member holder, long session, String forMachine) {
        boolean isLost() {
            return !holder.alive || holder.session != session;
        }
    }

    private final Run run;
    private final Placement placement;
    private final Lineage lineage;
    private final Set<String> surveyed = new HashSet<>();

    /** By machine, the tasks that it has offered to run, and that have no voucher yet. */
    private final Map<String, Set<Task>> unvouched = new LinkedHashMap<>();

    private final Map<Task, Request> requests = new HashMap<>();
    private final Set<Task> answered = new HashSet<>();

    LateCopies(Run run, Placement placement, Lineage lineage) {
        this.run = run;
        this.placement = placement;
        this.lineage = lineage;
        run.request.plan().sources().forEach(source -> source.files().forEach(file -> surveyed.addAll(file.holders())));
    }

    void attached(Member member) {
        if (!surveyed.isEmpty() && !surveyed.contains(member.info.machine())) {
            run.members.send(member, new Order.OfferCopies(run.name));
        }
    }

    void offered(Member member, List<Report.Offer> offers) {
        String machine = member.info.machine();
        for (Report.Offer offer : offers) {
            Task task = run.task(offer.stage(), offer.task());
            if (offer.needsVoucher()) {
                unvouched.computeIfAbsent(machine, _ -> new LinkedHashSet<>()).add(task);
            } else {
                allow(task, machine);
            }
        }
        if (!offers.isEmpty()) {
            run.note("worker " + member.info.id() + " offers its copies of the input of "
                    + Plural.of(offers.size(), "task"));
        }
    }

    void vouched(Report.Vouched vouched) {
        Task task = run.task(vouched.stage(), vouched.task());
        requests.remove(task);
        answered.add(task);
        if (task.voucher.isEmpty()) {
            task.voucher = vouched.reads();
        }
    }

    /** The copy was no part of the run, so neither the task nor the worker is at fault. Bad data is for a pinned copy to show. */
    void refuted(Attempt attempt, String cause) {
        Task task = attempt.task;
        String machine = attempt.member.info.machine();
        run.close(attempt, AttemptView.State.FAILED, cause);
        run.note(task + " does without the copy on " + machine + ": " + cause);
        task.excused++;
        placement.setMachines(task, Lists.filter(machinesOf(task), other -> !other.equals(machine)));
        lineage.consider(task);
    }

    void tick() {
        requests.entrySet()
                .removeIf(entry ->
                        entry.getKey().queuedAt == null || entry.getValue().isLost());
        unvouched.forEach((machine, tasks) -> {
            for (Task task : List.copyOf(tasks)) {
                if (task.voucher.isEmpty() && task.result != null) {
                    task.voucher = task.result.report().scans().stream()
                            .flatMap(scan -> scan.reads().stream())
                            .toList();
                }
                if (!task.voucher.isEmpty()) {
                    tasks.remove(task);
                    allow(task, machine);
                }
            }
            askForVouchers(machine, tasks);
        });
        unvouched.values().removeIf(Set::isEmpty);
    }

    private void allow(Task task, String machine) {
        if (!machinesOf(task).contains(machine)) {
            placement.setMachines(task, Lists.join(machinesOf(task), List.of(machine)));
        }
    }

    /** A voucher costs its holder a reading, so only as many are asked for as keep the machine busy, and of the busiest. */
    private void askForVouchers(String machine, Set<Task> tasks) {
        int slots = run.members.onMachine(machine).stream()
                .filter(run::isUsable)
                .mapToInt(member -> member.info.slots())
                .sum();
        long supply = placement.queuedFor(machine)
                + requests.values().stream()
                        .filter(request -> request.forMachine().equals(machine))
                        .count();
        for (; supply < (long) VOUCHED_TASKS_A_SLOT * slots; supply++) {
            Optional<Task> latest = tasks.stream()
                    .filter(task -> task.queuedAt != null && !requests.containsKey(task) && !answered.contains(task))
                    .filter(task -> task.owner().takesOrders() && turnsAt(task.owner()) > 1)
                    .max(Comparator.<Task>comparingDouble(task -> turnsAt(task.owner()))
                            .thenComparingInt(Backlog::pinnedCopies));
            if (latest.isEmpty()) {
                return;
            }
            Task task = latest.get();
            requests.put(task, new Request(task.owner(), task.owner().session, machine));
            run.members.send(task.owner(), new Order.Vouch(run.name, task.stage.id, task.index));
        }
    }

    private double turnsAt(Member member) {
        return (double) placement.queuedAt(member) / member.info.slots();
    }

    private static List<String> machinesOf(Task task) {
        return Objects.requireNonNull(task.machines);
    }

    /** For people, if a live machine has the task's files and only a voucher is lacking. */
    Optional<String> adviceFor(Task task) {
        return unvouched.entrySet().stream()
                .filter(offer -> offer.getValue().contains(task)
                        && !run.members.onMachine(offer.getKey()).isEmpty())
                .findFirst()
                .map(offer ->
                        "Machine %s joined later, and its copy cannot be compared with a pinned one. To use that copy, cancel the run and submit it again"
                                .formatted(offer.getKey()));
    }
}
