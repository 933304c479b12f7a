package reckon.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import reckon.audit.AuditedRun;
import reckon.audit.Expectation;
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

        @Option(names = "--attempt", paramLabel = "N", description = "Raise it to repeat a command. Default: 1.")
        int attempt = 1;

        @Option(names = "--wait", paramLabel = "SECONDS", description = "For the other shards. Default: 1800.")
        int waitSeconds = 1800;

        @Option(names = "--memory", paramLabel = "SIZE", description = "For DuckDB, which spills beyond. Default: 1g.")
        String memory = "1g";

        @Option(names = "--dir", paramLabel = "DIR", description = "For this shard's temporary files.")
        Path folder = Path.of(System.getProperty("java.io.tmpdir"));

        Shard shard() {
            NightWriter.Share parsed = GenerateCommand.share(share, 1);
            return new Shard(
                    parsed.machine(),
                    parsed.machines(),
                    store,
                    attempt,
                    Duration.ofSeconds(waitSeconds),
                    Sizes.bytes(memory),
                    folder);
        }
    }

    @Command(
            name = "expect",
            description = "Works out from a generated night what its settlement must be. Run all shards at once.",
            sortOptions = false)
    static final class Expect implements Callable<Integer> {
        @Option(names = "--input", required = true, paramLabel = "DIR", description = "This shard's share.")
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
                    "Compares a run with what was expected. Run all shards at once. Shard 0 prints the verdict, and exits with 1 if the run is wrong.",
            sortOptions = false)
    static final class Check implements Callable<Integer> {
        @Option(names = "--warehouse", paramLabel = "DIR|s3://...", description = "Where the run is published.")
        @Nullable
        String warehouse;

        @Option(names = "--key", paramLabel = "K", description = "The run's key.")
        @Nullable
        String key;

        @Option(names = "--tables", paramLabel = "DIR", description = "Or a folder of tables whose series start at 1.")
        @Nullable
        Path tables;

        @Option(
                names = "--run-json",
                paramLabel = "FILE",
                description = "What `run --json` printed, to compare its series too. Only shard 0 reads it.")
        @Nullable
        Path runJson;

        @Mixin
        ShardOptions shard;

        @Mixin
        Printer printer;

        @Override
        public Integer call() throws IOException {
            AuditedRun run = run();
            Optional<Verdict> led = new RunCheck(run).perform(shard.shard());
            if (led.isEmpty()) {
                return Main.DONE;
            }
            Verdict verdict = runJson == null ? led.get() : led.get().with(run.comparedWith(Files.readString(runJson)));
            printer.print(verdict, verdict::text);
            return verdict.right() ? Main.DONE : Main.FAILED;
        }

        private AuditedRun run() throws IOException {
            if (tables != null && warehouse == null && key == null) {
                return AuditedRun.inFolder(tables);
            }
            if (tables == null && warehouse != null && key != null) {
                return AuditedRun.published(warehouse, key);
            }
            throw new ReckonException(ReckonException.Kind.USAGE, "give either --warehouse and --key, or --tables");
        }
    }
}
