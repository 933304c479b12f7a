package reckon.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;
import reckon.client.Endpoint;
import reckon.client.UnknownOutcomeException;
import reckon.net.Release;
import reckon.plan.ReckonException;
import reckon.transfer.postgres.PostgresUrl;
import reckon.worker.EarlyLoading;

@Command(
        name = "reckon",
        description = "Runs batch SQL pipelines on a cluster, and publishes their tables whole or not at all.",
        version = "Reckon " + Release.VERSION,
        exitCodeListHeading = "%nExit codes:%n",
        exitCodeList = {
            "0:done",
            "1:the run failed",
            "2:bad usage or a bad pipeline",
            "3:no majority or no store could be reached, so the outcome is unknown; repeat the command with the same key"
        })
public final class Main {
    static final int DONE = 0;
    static final int FAILED = 1;
    static final int USAGE = 2;
    static final int UNKNOWN = 3;

    /** What Java puts into an argument for bytes that it cannot decode. */
    private static final char UNDECODED = '\uFFFD';

    private static final List<Class<?>> COMMANDS = List.of(
            DemoCommand.class,
            RunCommand.class,
            PrepareCommand.class,
            ExplainCommand.class,
            SimulateCommand.class,
            StatusCommand.class,
            OutputCommand.class,
            ShowCommand.class,
            DiffCommand.class,
            QueryCommand.class,
            ExtractCommand.class,
            DeliverCommand.class,
            CancelCommand.class,
            VoidCommand.class,
            RetireCommand.class,
            IndexCommand.class,
            SeriesCommand.class,
            NamespaceCommand.class,
            ClusterCommand.class,
            CoordinatorCommand.class,
            WorkerCommand.class,
            CredentialsCommand.class,
            TokenCommand.class,
            ProjectCommand.class,
            ReferenceCommand.class,
            CompareCommand.class,
            GenerateCommand.class,
            BenchCommand.class,
            AuditCommand.class,
            RehearseCommand.class);

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean help;

    @Option(names = "--version", versionHelp = true, description = "Show the version.")
    boolean version;

    private Main() {}

    public static void main(String[] arguments) {
        if (arguments.length > 0 && List.of("coordinator", "worker").contains(arguments[0])) {
            System.setErr(Shown.asLog(arguments[0].equals("worker") ? System.err : new NeverStuck(System.err)));
        }
        if (arguments.length > 0 && arguments[0].equals("worker")) {
            EarlyLoading.begin();
        }
        System.exit(execute(arguments));
    }

    static int execute(String[] arguments) {
        boolean json = List.of(arguments).contains("--json");
        for (String argument : arguments) {
            if (argument.indexOf(UNDECODED) >= 0) {
                return report(
                        USAGE,
                        "the argument '" + argument + "' could not be read as UTF-8. Save the script, or set the"
                                + " terminal, in that encoding; this machine also needs the locale C.UTF-8.",
                        json);
            }
        }
        Optional<? extends Callable<Integer>> usual = arguments.length > 0 && arguments[0].equals("run")
                ? UsualRun.parse(List.of(arguments).subList(1, arguments.length))
                : UsualQuestion.parse(List.of(arguments));
        usual.ifPresent(_ -> Endpoint.prepare());
        try {
            int exitCode = usual.isPresent() ? usual.get().call() : parseAndExecute(arguments, json);
            // Not as a failure, which would deny a night that is published.
            return exitCode == DONE && System.out.checkError()
                    ? report(
                            UNKNOWN,
                            "the command is done, but its result could not be written to standard output",
                            json)
                    : exitCode;
        } catch (Exception e) {
            return report(e, json);
        }
    }

    private static int parseAndExecute(String[] arguments, boolean json) {
        CommandLine line = new CommandLine(new Main());
        // Reading every command's options would cost each call a tenth of a second.
        List<Class<?>> named = COMMANDS.stream()
                .filter(command -> arguments.length > 0
                        && command.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        if (AnalyzeCommand.isAskedBy(arguments)) {
            line.addSubcommand(AnalyzeCommand.class);
        } else {
            (named.isEmpty() ? COMMANDS : named).forEach(line::addSubcommand);
        }
        line.setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setUsageHelpAutoWidth(true)
                .setParameterExceptionHandler((wrong, _) -> {
                    String help = wrong.getCommandLine().getCommandSpec().qualifiedName() + " --help";
                    if (arguments.length == 0) {
                        line.usage(System.err);
                    }
                    return report(USAGE, wrong.getMessage() + " (see `" + help + "`)", json);
                })
                .setExecutionExceptionHandler((failure, _, _) -> report(failure, json));
        return line.execute(arguments);
    }

    private static int report(Exception failure, boolean json) {
        return switch (failure) {
            case UnknownOutcomeException e -> report(UNKNOWN, e.getMessage(), json);
            case ReckonException e when e.kind().isOfTheStore() -> report(UNKNOWN, e.getMessage(), json);
            case ReckonException e ->
                report(e.kind() == ReckonException.Kind.USAGE ? USAGE : FAILED, e.getMessage(), json);
            case UncheckedIOException e when e.getCause() != null -> report(e.getCause(), json);
            case FileSystemException e -> report(FAILED, e.getClass().getSimpleName() + ": " + e.getMessage(), json);
            case IOException e -> report(FAILED, e.getMessage(), json);
            default -> {
                failure.printStackTrace(System.err);
                yield report(FAILED, "internal error: " + failure, json);
            }
        };
    }

    static int report(int exitCode, @Nullable String error, boolean json) {
        String shown = PostgresUrl.withoutPasswords(String.valueOf(error));
        Printer.printError(shown);
        if (json) {
            Map<String, String> answer = new LinkedHashMap<>();
            answer.put("state", exitCode == UNKNOWN ? "unknown" : "failed");
            answer.put("error", shown);
            Printer.printJson(answer);
        }
        return exitCode;
    }
}
