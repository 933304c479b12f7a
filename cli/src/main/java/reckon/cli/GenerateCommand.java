package reckon.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import reckon.example.Arrival;
import reckon.example.NightWriter;
import reckon.plan.Plural;
import reckon.plan.ReckonException;

@Command(name = "generate", description = "Writes a night of input for the settlement example.")
final class GenerateCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DIR|s3://...", description = "Where to write it.")
    String place;

    @Mixin
    NightOptions night;

    @Option(
            names = "--rising-ids",
            description =
                    "Give each day higher ids of shipments, and some late and repeated events of the day before. Keep --events and --seed from day to day.")
    boolean risingIds;

    @Option(
            names = "--share",
            paramLabel = "I/N",
            description = "Write only the files of machine I of N, counted from 0.")
    String share = "0/1";

    @Option(names = "--copies", paramLabel = "N", description = "On how many machines each file lies. Default: 1.")
    int copies = 1;

    @Option(
            names = "--zones",
            paramLabel = "Z",
            description = "Machine I is in zone I mod Z, and the copies of a file go to different zones. Default: 1.")
    int zones = 1;

    @Option(
            names = "--part",
            paramLabel = "all|early|late",
            description =
                    "The late part is 1%% of the files. It also corrects one early file, and withdraws another. Default: all.")
    Arrival part = Arrival.ALL;

    @Mixin
    Printer printer;

    @Override
    public Integer call() throws IOException {
        NightWriter.Written written = NightWriter.write(
                night.night().withRisingIds(risingIds), place, night.format, share(share, copies, zones), part);
        printer.print(
                written,
                () -> "Wrote " + written.files() + " of the night's " + Plural.of(written.filesOfNight(), "file")
                        + ".");
        return Main.DONE;
    }

    static NightWriter.Share share(String share, int copies, int zones) {
        String[] numbers = share.split("/");
        if (!share.matches("[0-9]{1,6}/[0-9]{1,6}")
                || Integer.parseInt(numbers[0]) >= Integer.parseInt(numbers[1])
                || copies < 1
                || zones < 1) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "--share is I/N with I from 0 to N - 1, and --copies and --zones are at least 1");
        }
        return new NightWriter.Share(Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1]), copies, zones);
    }
}
