package reckon.web;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reckon.api.ClusterStatus;
import reckon.api.Readiness;
import reckon.api.Route;
import reckon.api.RunStatus;

/** The cluster's state for Prometheus. Every coordinator can be scraped; only the leader tells of the cluster. */
public final class Metrics {
    private static final List<String> STATES =
            List.of("queued", "running", "committed", "published", "failed", "void", "missing", "tried");
    /** Each run is a set of time series, so only the latest and the unfinished have any. */
    private static final int LATEST_RUNS = 20;

    private final MetricSnapshots.Builder all = MetricSnapshots.builder();

    private Metrics() {}

    public static Route.Page of(ClusterStatus.Self self, Optional<ClusterStatus> led, int slotsWanted) {
        Metrics metrics = new Metrics();
        metrics.gauge("ready", "1 if this coordinator takes part in the ledger", self.waitingFor() == null ? 1 : 0);
        metrics.gauge("leader", "1 if this coordinator leads, with a majority behind it", led.isPresent() ? 1 : 0);

        metrics.gauge("coordinator_cpu_seconds", "CPU time of this process", self.cpuSeconds());
        led.ifPresent(status -> metrics.addCluster(status, slotsWanted));
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(text, metrics.all.build());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Route.Page(PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
    }

    private void addCluster(ClusterStatus status, int slotsWanted) {
        List<ClusterStatus.Worker> alive =
                status.workers().stream().filter(ClusterStatus.Worker::alive).toList();
        gauge("workers_alive", "Workers that answer", alive.size());
        gauge("workers_lost", "Workers that were lost lately", status.workers().size() - alive.size());
        gauge("workers_kept_out", "Of those, the ones that do not see the warehouse", (double) status.workers().stream()
                .filter(worker -> worker.waitingFor() != null)
                .count());
        gauge(
                "warehouse_ok",
                "1 if all runs can be published",
                status.warehouse().problem() == null ? 1 : 0);
        gauge(
                "slots",
                "Slots of the workers that answer",
                alive.stream().mapToInt(ClusterStatus.Worker::slots).sum());
        gauge("slots_wanted", "Slots that open runs could use now", slotsWanted);
        gauges(
                "runs",
                "Runs in each state",
                "state",
                STATES,
                state -> state,
                state -> status.runs().stream()
                        .filter(run -> run.state().equals(state))
                        .count());
        gauges(
                "series_last",
                "The last number that was published or passed over",
                "series",
                status.series().entrySet(),
                Map.Entry::getKey,
                Map.Entry::getValue);
        gauges(
                "refused_timestamp_seconds",
                "When a submission under this key was last turned away",
                "key",
                status.refusals().stream()
                        .collect(Collectors.toMap(
                                ClusterStatus.Refusal::key, ClusterStatus.Refusal::submitted, (_, later) -> later))
                        .entrySet(),
                Map.Entry::getKey,
                refusal -> Instant.parse(refusal.getValue()).getEpochSecond());
        addPrepared(status.prepared());
        List<RunStatus> latest = Stream.concat(
                        status.runs().reversed().stream()
                                .filter(run -> !run.trial())
                                .limit(LATEST_RUNS),
                        status.runs().stream().filter(run -> run.waitingFor() != null && !run.trial()))
                .distinct()
                .toList();
        runs(
                "queued",
                "1 if the run waits for its turn",
                latest,
                run -> run.state().equals("queued") ? 1 : 0);
        runs("progress", "From 0 to 1", latest, RunStatus::progress);
        runs("failed", "1 if the run failed", latest, run -> run.error() == null ? 0 : 1);
        runs(
                "submitted_timestamp_seconds",
                "When it was submitted",
                latest,
                run -> Instant.parse(run.submitted()).getEpochSecond());
        runs(
                "seconds",
                "From submit to visible, or until now",
                latest,
                run -> run.figures().seconds());
        runs(
                "task_seconds",
                "The time of all attempts",
                latest,
                run -> run.figures().taskSeconds());
        runs(
                "redone_seconds",
                "Work lost to faults",
                latest,
                run -> run.figures().redoneSeconds());
        runs(
                "shuffled_bytes",
                "Sent between workers",
                latest,
                run -> run.figures().shuffledBytes());
        runs(
                "warnings",
                "Its WARN checks that found rows",
                latest,
                run -> run.figures().warningRows().values().stream()
                        .filter(rows -> rows > 0)
                        .count());
        GaugeSnapshot.Builder warned = named("run_warning_rows", "The rows that a WARN check found");
        latest.forEach(run -> run.figures()
                .warningRows()
                .forEach((check, rows) -> warned.dataPoint(GaugeDataPointSnapshot.builder()
                        .labels(Labels.of("key", run.key(), "check", check))
                        .value(rows)
                        .build())));
        all.metricSnapshot(warned.build());
        runs("late", "1 if it is expected to miss its deadline", latest, run -> run.isLate() ? 1 : 0);
    }

    private void nights(String name, String help, List<Readiness> nights, ToDoubleFunction<Readiness> value) {
        GaugeSnapshot.Builder gauge = named("prepare_" + name, help);
        nights.forEach(night -> gauge.dataPoint(GaugeDataPointSnapshot.builder()
                .labels(labelsOf(night))
                .value(value.applyAsDouble(night))
                .build()));
        all.metricSnapshot(gauge.build());
    }

    /** All that tells nights apart, since two rows with equal labels fail the whole page. */
    private static Labels labelsOf(Readiness night) {
        Labels labels = Labels.of("pipeline", night.file(), "input", night.input());
        String project = night.project();
        return project == null || project.isEmpty() ? labels : labels.add("project", project);
    }

    private void addPrepared(List<Readiness> nights) {
        nights("files", "Files that have arrived, of the sources that can be prepared", nights, Readiness::files);
        nights("ready_files", "Of those, the prepared ones", nights, Readiness::preparedFiles);
        nights("left_bytes", "The size of the others", nights, night -> night.bytes() - night.preparedBytes());
        nights(
                "problems",
                "Findings that may fail the run",
                nights,
                night -> night.problems().size());
        nights("unreadable_files", "Files that cannot be opened yet", nights, Readiness::unreadableFiles);
        nights(
                "listed_timestamp_seconds",
                "When the input was last listed",
                nights,
                night -> Instant.parse(night.listed()).getEpochSecond());
    }

    private void runs(String name, String help, List<RunStatus> runs, ToDoubleFunction<RunStatus> value) {
        gauges("run_" + name, help, "key", runs, RunStatus::key, value);
    }

    private void gauge(String name, String help, double value) {
        all.metricSnapshot(named(name, help)
                .dataPoint(GaugeDataPointSnapshot.builder().value(value).build())
                .build());
    }

    private <T> void gauges(
            String name,
            String help,
            String label,
            Collection<T> things,
            Function<T, String> labelOf,
            ToDoubleFunction<T> value) {
        GaugeSnapshot.Builder gauge = named(name, help);
        things.forEach(thing -> gauge.dataPoint(GaugeDataPointSnapshot.builder()
                .labels(Labels.of(label, labelOf.apply(thing)))
                .value(value.applyAsDouble(thing))
                .build()));
        all.metricSnapshot(gauge.build());
    }

    private static GaugeSnapshot.Builder named(String name, String help) {
        return GaugeSnapshot.builder().name("reckon_" + name).help(help);
    }
}
