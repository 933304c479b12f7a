package reckon.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import reckon.audit.AuditedRun;
import reckon.audit.Expectation;
import reckon.audit.Patience;
import reckon.audit.RunCheck;
import reckon.audit.Shard;
import reckon.audit.Verdict;
import reckon.example.NightWriter;
import reckon.plan.ReckonException;

@Command(
        name = "audit",
        description = "Checks the settlement example at any size, with stock DuckDB on many machines at once.",
        subcommands = {AuditCommand.Expect.class, AuditCommand.Check.class})
final class AuditCommand {
    static final class ShardOptions {
        @Option(names = "--share", paramLabel = "I/N", description = "This is shard I of N, from 0. Default: 0/1.")
        String share = "0/1";

        @Option(
                names = "--store",
                required = true,
                paramLabel = "DIR|s3://...",
                description = "Where the shards meet and the night's facts are kept. One for each night and variant.")
        String store;

        @Option(
                names = "--attempt",
                paramLabel = "N",
                description = "Raise it to repeat a finished command. Default: 1.")
        int attempt = 1;

        @Option(names = "--wait", paramLabel = "SECONDS", description = "For the other shards. Default: 1800.")
        int waitSeconds = 1800;

        @Option(
                names = "--start-wait",
                paramLabel = "SECONDS",
                description = "For a store that is not ready, or a shard that has not started. Default: 120.")
        int startWaitSeconds = 120;

        @Option(
                names = "--rerun-wait",
                paramLabel = "SECONDS",
                description = "For a failed shard to be started again. Default: 20.")
        int rerunWaitSeconds = 20;

        @Option(names = "--memory", paramLabel = "SIZE", description = "For DuckDB, which spills beyond. Default: 1g.")
        String memory = "1g";

        @Option(names = "--dir", paramLabel = "DIR", description = "For this shard's temporary files.")
        Path folder = Path.of(System.getProperty("java.io.tmpdir"));

        Shard shard() {
            NightWriter.Share parsed = GenerateCommand.share(share, 1, 1);
            return new Shard(
                    parsed.machine(),
                    parsed.machines(),
                    store,
                    attempt,
                    new Patience(
                            Duration.ofSeconds(waitSeconds),
                            Duration.ofSeconds(startWaitSeconds),
                            Duration.ofSeconds(rerunWaitSeconds)),
                    Sizes.bytes(memory),
                    folder);
        }
    }

    @Command(
            name = "expect",
            description = "Works out from a generated night what its settlement must be. Run all shards at once.",
            sortOptions = false)
    static final class Expect implements Callable<Integer> {
        @Option(names = "--input", paramLabel = "DIR", description = "This shard's share. Default: generate its rows.")
        @Nullable
        Path input;

        @Mixin
        NightOptions night;

        @Option(names = "--hard", description = "The hard night, whose first dedup ignores event_type.")
        boolean hard;

        @Option(names = "--reducers", paramLabel = "N", description = "Most shards that get events. Default: 100.")
        int reducers = 100;

        @Mixin
        ShardOptions shard;

        @Override
        public Integer call() throws IOException {
            if (night.format != NightWriter.Format.PARQUET || reducers < 1) {
                throw new ReckonException(
                        ReckonException.Kind.USAGE, "the audit needs a night in Parquet, and at least one reducer");
            }
            new Expectation(night.night(), input, hard, reducers).compute(shard.shard());
            return Main.DONE;
        }
    }

    @Command(
            name = "check",
            description =
                    "Compares runs with what was expected. Run all shards at once. Shard 0 prints the verdicts, and exits with 1 if a run is wrong.",
            sortOptions = false)
    static final class Check implements Callable<Integer> {
        @Option(names = "--warehouse", paramLabel = "DIR|s3://...", description = "Where the run is published.")
        @Nullable
        String warehouse;

        @Option(names = "--key", arity = "1..*", paramLabel = "K", description = "The keys of the runs.")
        List<String> keys = new ArrayList<>();

        @Option(names = "--tables", paramLabel = "DIR", description = "Or a folder of tables whose series start at 1.")
        @Nullable
        Path tables;

        @Option(
                names = "--run-json",
                arity = "1..*",
                paramLabel = "FILE",
                description =
                        "What `run --json` printed for each key, to compare its series too. Only shard 0 reads it.")
        List<Path> runJsons = new ArrayList<>();

        @Mixin
        ShardOptions shard;

        @Mixin
        Printer printer;

        @Override
        public Integer call() throws IOException {
            SequencedMap<String, Supplier<AuditedRun>> runs = runs();
            if (!runJsons.isEmpty() && runJsons.size() != runs.size()) {
                throw new ReckonException(ReckonException.Kind.USAGE, "give one --run-json for each key, or none");
            }
            List<Verdict> verdicts = new ArrayList<>();
            new RunCheck(runs).perform(shard.shard(), (run, found) -> {
                Verdict verdict =
                        runJsons.isEmpty() ? found : found.with(run.comparedWith(read(runJsons.get(verdicts.size()))));
                printer.print(verdict, verdict::text);
                verdicts.add(verdict);
            });
            return verdicts.stream().allMatch(Verdict::right) ? Main.DONE : Main.FAILED;
        }

        private static String read(Path file) {
            try {
                return Files.readString(file);
            } catch (IOException e) {
                throw ReckonException.of("read " + file, e);
            }
        }

        private SequencedMap<String, Supplier<AuditedRun>> runs() {
            Path folder = tables;
            String place = warehouse;
            SequencedMap<String, Supplier<AuditedRun>> runs = new LinkedHashMap<>();
            if (folder != null && place == null && keys.isEmpty()) {
                runs.put(
                        String.valueOf(folder.toAbsolutePath().normalize().getFileName()),
                        () -> AuditedRun.inFolder(folder));
            } else if (folder == null && place != null && !keys.isEmpty()) {
                keys.forEach(key -> runs.put(place + " " + key, () -> AuditedRun.published(place, key)));
            } else {
                throw new ReckonException(ReckonException.Kind.USAGE, "give either --warehouse and --key, or --tables");
            }
            return runs;
        }
    }
}
