package reckon.cli;

import java.time.LocalDate;
import picocli.CommandLine.Option;
import reckon.example.Night;
import reckon.example.NightWriter;
import reckon.plan.ReckonException;

/** Which night to generate. */
final class NightOptions {
    @Option(names = "--events", paramLabel = "N", description = "For example 2e8. Default: 1e6.")
    double events = 1e6;

    @Option(names = "--seed", paramLabel = "N", description = "Default: 1.")
    long seed = 1;

    @Option(names = "--day", paramLabel = "DATE", description = "Default: ${DEFAULT-VALUE}.")
    LocalDate day = LocalDate.parse(Night.USUAL_DAY);

    @Option(names = "--format", paramLabel = "parquet|csv", description = "The format of the events. Default: parquet.")
    NightWriter.Format format = NightWriter.Format.PARQUET;

    @Option(
            names = "--uploads",
            paramLabel = "N",
            description = "The files of each depot, such as 96. Default: one for two million events.")
    int uploads;

    Night night() {
        if (uploads < 0) {
            throw new ReckonException(ReckonException.Kind.USAGE, "--uploads must not be negative");
        }
        if (!(events >= 100 && events <= 1e12)) {
            throw new ReckonException(ReckonException.Kind.USAGE, "--events must be from 100 to 1e12");
        }
        return new Night((long) events, seed, day).withUploads(uploads);
    }
}
