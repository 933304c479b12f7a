package reckon.input;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import reckon.input.InputSite.SampleRequest;
import reckon.input.InputSite.Survey;
import reckon.input.InputSite.SurveyRequest;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.SourceSpec;

/** Pins the input of one run. Asked twice for one source, it gives the same files. Any thread may call it. */
public final class Catalog implements AutoCloseable {
    private static final int SITES_AT_ONCE = 512;

    private final SortedMap<String, InputSite> machines;
    private final InputSite shared;
    private final String input;
    private final String warehouse;
    private final Database database = new Database(List.of());
    private final Map<SourceSpec, Source> pinned = new HashMap<>();
    private final List<Path> samples = new ArrayList<>();

    private Catalog(SortedMap<String, InputSite> machines, InputSite shared, String input, String warehouse) {
        this.machines = machines;
        this.shared = shared;
        this.input = input;
        this.warehouse = warehouse;
    }

    /** For input that every worker can read. */
    public static Catalog shared(InputSite site, String input, String warehouse) {
        return new Catalog(new TreeMap<>(), site, input, warehouse);
    }

    /**
     * For input on the machines' own disks. Every machine must answer.
     *
     * @param shared reads the warehouse
     */
    public static Catalog onMachines(
            SortedMap<String, InputSite> machines, InputSite shared, String input, String warehouse) {
        if (machines.isEmpty()) {
            throw new ReckonException(ReckonException.Kind.TRANSIENT, "No machine is up that could hold the input.");
        }
        return new Catalog(new TreeMap<>(machines), shared, input, warehouse);
    }

    public synchronized Source pin(SourceSpec spec) {
        return pinned.computeIfAbsent(spec, this::admit);
    }

    private Source admit(SourceSpec spec) {
        ReadOptions options = new ReadOptions(spec, database);
        List<Glob> globs = Glob.allOf(spec);
        SurveyRequest request = new SurveyRequest(rootOf(spec), spec);
        List<String> holders = spec.published() ? List.of() : List.copyOf(machines.keySet());
        List<Survey> surveys = holders.isEmpty()
                ? List.of(shared.survey(request))
                : Parallel.map(
                        holders,
                        SITES_AT_ONCE,
                        name -> on(name, () -> site(name).survey(request)));
        List<AgreedFile> files = matches(globs, AgreedFile.of(surveys, holders), spec);
        if (files.isEmpty()) {
            return new Source(
                    spec, SharedFields.declared(spec, options), List.of(), Pins.dialectOf(files, options, false));
        }
        List<Source.Field> partitions = HivePartitions.fieldsOf(files, options, database);
        return new Source(
                spec,
                SharedFields.of(spec.format(), files, surveys, partitions, options),
                files.stream().map(AgreedFile::file).toList(),
                Pins.dialectOf(files, options, !partitions.isEmpty()));
    }

    /** As in DuckDB, a file that two globs match is read twice. */
    private List<AgreedFile> matches(List<Glob> globs, Collection<AgreedFile> found, SourceSpec spec) {
        List<AgreedFile> files = new ArrayList<>();
        for (Glob glob : globs) {
            List<AgreedFile> matching = found.stream()
                    .filter(file ->
                            globs.size() == 1 || glob.matches(file.file().path()))
                    .toList();
            if (matching.isEmpty() && !spec.published()) {
                String where = machines.isEmpty() ? "" : " on any of the " + machines.size() + " machines";
                throw new ReckonException(USAGE, "No file matches '" + glob + "' under " + input + where + ".");
            }
            files.addAll(matching);
        }
        files.sort(Comparator.comparing(file -> file.file().path()));
        return files;
    }

    /**
     * Local Parquet files with the source's fields and a few thousand of its rows, always the same ones. They last
     * until this catalog is closed.
     */
    public List<Path> sample(Source source) {
        List<SampleRequest> requests = Sampling.requests(rootOf(source.spec()), source);
        return Parallel.map(requests, Sampling.PLACES, request -> {
            List<String> holders = request.pin().file().holders();
            InputSite.Sample sample = holders.isEmpty()
                    ? shared.sample(request)
                    : on(holders.getFirst(), () -> site(holders.getFirst()).sample(request));
            Path path = Scratch.write(Scratch.newPath(".parquet"), sample.parquet());
            synchronized (samples) {
                samples.add(path);
            }
            return path;
        });
    }

    private InputSite site(String machine) {
        return Objects.requireNonNull(machines.get(machine));
    }

    private static <T> T on(String machine, Supplier<T> call) {
        try {
            return call.get();
        } catch (ReckonException e) {
            throw new ReckonException(e.kind(), "On " + machine + ": " + e.getMessage(), e);
        }
    }

    private String rootOf(SourceSpec spec) {
        return spec.published() ? warehouse : input;
    }

    @Override
    public void close() {
        database.close();
        synchronized (samples) {
            samples.forEach(Scratch::delete);
            samples.clear();
        }
    }
}
