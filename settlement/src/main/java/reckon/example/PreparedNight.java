package reckon.example;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import reckon.plan.ReckonException;
import reckon.sql.reference.OutputComparison;
import reckon.sql.reference.ReferenceRun;

/** A night on disk with its pipeline and its reference output. Each is made once and then kept in the folder. */
public record PreparedNight(Path pipeline, Path input, Path expected, Map<String, String> variables) {
    private interface Maker {
        void makeIn(Path draft) throws IOException;
    }

    public static PreparedNight in(Path parent, Night night, NightWriter.Format format, boolean hard)
            throws IOException {
        Path folder = Files.createDirectories(parent.toAbsolutePath()
                .resolve(String.format(Locale.ROOT, "%s-%d-%d-%s", format, night.events(), night.seed(), night.day())
                                .toLowerCase(Locale.ROOT)
                        + (night.uploads() == 0 ? "" : "-" + night.uploads())));
        String name = hard ? "hard" : "settlement";
        String sql = Settlement.sql(hard, format);
        Map<String, String> variables = Map.of("day", night.day().toString());
        Path input = once(
                folder.resolve("input"), draft -> NightWriter.write(night, draft, format, NightWriter.Share.WHOLE));
        ReferenceRun reference = new ReferenceRun(
                input, null, variables, Map.of(), "UTC", Runtime.getRuntime().availableProcessors(), true);
        Path expected = once(folder.resolve(name + "-expected"), draft -> reference.run(name, sql, draft));
        return new PreparedNight(Files.writeString(folder.resolve(name + ".sql"), sql), input, expected, variables);
    }

    /** The arguments of `run` and `explain` for it. */
    public List<String> arguments() {
        return List.of(pipeline.toString(), "--input", input.toString(), "--set", "day=" + variables.get("day"));
    }

    /** @param earlierRuns how many times this night was settled on the same series before */
    public OutputComparison check(Path output, int earlierRuns) throws IOException {
        Path renumbered = earlierRuns == 0
                ? expected
                : once(
                        expected.resolveSibling(expected.getFileName() + "-" + earlierRuns),
                        draft -> renumber(earlierRuns, draft));
        OutputComparison comparison = OutputComparison.of(renumbered, output);
        if (!comparison.isEqual()) {
            throw new ReckonException(
                    ReckonException.Kind.DATA, "the output differs from the single-machine run: " + comparison);
        }
        return comparison;
    }

    /** A second of work, where another reference run would take minutes. */
    private void renumber(int earlierRuns, Path out) throws IOException {
        String sql = Files.readString(Settlement.folder().resolve("night/renumber.sql"));
        ReferenceRun.of(expected, Map.of("earlier_runs", Integer.toString(earlierRuns)), Map.of())
                .run("renumber.sql", sql, out);
    }

    private static Path once(Path target, Maker maker) throws IOException {
        if (!Files.exists(target)) {
            System.err.println("Writing " + target);
            Path draft = target.resolveSibling(target.getFileName() + ".draft");
            FileUtils.deleteDirectory(draft.toFile());
            maker.makeIn(Files.createDirectories(draft));
            Files.move(draft, target);
        }
        return target;
    }
}
