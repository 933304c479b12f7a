package reckon.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.apache.commons.io.FilenameUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.KeyColumn;
import reckon.plan.Lists;
import reckon.plan.Type;
import reckon.plan.index.Amendment;
import reckon.plan.index.Claims;
import reckon.plan.index.IndexHistory.Waivers;
import reckon.plan.index.IndexUse;
import reckon.plan.published.RunProfile;

/** Pipelines with common names live side by side. Their operator pastes the last command of each refusal. */
class NeighboursTest {
    private static final Pattern NAME = Pattern.compile("--run '?([^' ]+)");

    private final Scripted ledger = new Scripted("id");
    private final List<String> refused = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({
        "night-2027-01-0%d, preview-2027-01-0%d",
        "night-%d, anna/try-a%df",
        "2027-01-0%d, 2027-01-0%d-preview",
        "night-2027-01-0%d, night-2027-01-0%d-preview",
        "night-eu-0%d, night-0%d",
        "night%d, preview%d"
    })
    void aDailyPreviewTakesOneCommand(String night, String preview) {
        for (int day = 1; day <= 6; day++) {
            run(night.formatted(day), "invoices lines", day < 4 ? "INV-27" : "INV-28", "days");
            run(preview.formatted(day), day % 2 == 0 ? "lines scratch" : "invoices", "", "");
        }
        assertThat(refused).containsExactly(night.formatted(2));
    }

    @ParameterizedTest
    @ValueSource(strings = {"INV", "%s-%d"})
    void eachPipelineTakesOneCommandForEachNewcomer(String series) {
        for (int day = 1; day <= 9; day++) {
            List<String> names = List.of("freight", "fees", "storage").subList(0, Math.min(day, 3));
            for (String name : day > 3 && day % 2 == 0 ? names.reversed() : names) {
                run(
                        name + "-" + day,
                        "invoices " + name + (name.equals("fees") && day > 5 ? " totals" : ""),
                        series.formatted(name, day / 4),
                        name);
            }
        }
        assertThat(refused).containsExactly("fees-2", "freight-3", "storage-3", "fees-4", "freight-4");
    }

    @Test
    void regionsOfOneTemplateAreAskedAgainForANewCommonTable() {
        List<String> editions = List.of("invoices", "invoices totals", "invoices sums", "invoices");
        for (int day = 0; day < editions.size(); day++) {
            for (String region : List.of("north", "south")) {
                run(region + "-" + day, editions.get(day), region, region);
            }
        }
        assertThat(refused).containsExactly("south-0", "north-1", "south-1", "south-2");
    }

    @Test
    void aNightThatGetsItsPreviewsNewTableIsAskedAgain() {
        for (int day = 1; day <= 4; day++) {
            run("night-" + day, day < 4 ? "invoices" : "invoices totals", "INV", "days");
            run("preview-" + day, day < 3 ? "invoices" : "invoices totals", "", "");
        }
        assertThat(refused).containsExactly("night-2", "night-4");
    }

    @Test
    void aPatternOfItsOwnKeyCoversNoLaterNight() {
        run("night-1", "invoices", "", "");
        RunProfile night = profile("night-3", "invoices", "", "days");
        assertThat(refusalOf("night-3", night)).doesNotContain("night-*");
        skipAsAdvised("--run night-*", night);
        run("night-2", "invoices", "", "");
        for (String key : List.of("night-3", "fix-1")) {
            assertThat(refusalOf(key, night)).contains("1 run(s)", "--run night-2");
        }
    }

    @Test
    void aPipelineThatTakesOverItsNeighboursTableNeedsAllItsNights() {
        for (int day = 1; day <= 3; day++) {
            run("fees-" + day, "invoices fees", "INV", "fees");
            run("freight-" + day, "invoices freight", "INV", "freight");
        }
        assertThat(refusalOf("freight-4", profile("freight-4", "invoices freight fees", "INV", "freight")))
                .contains("--run fees-1 --run fees-2 --run fees-3");
    }

    @Test
    void aTwinsSkipHoldsOnlyForThePipelinesOwnKeys() {
        for (int day = 0; day < 3; day++) {
            for (String region : List.of("north", "south")) {
                run(region + "-" + day, "invoices", "", region);
            }
        }
        assertThat(refused).containsExactly("south-0", "north-1");
        RunProfile north = profile("other", "invoices", "", "north");
        assertThat(refusalOf("rerun-south-0", north)).contains("'south-0'", "--for");
        assertThat(refusalOf("fix-1", north)).contains("--for");

        skipAsAdvised("--run south-*", north, "north-?", "fix-*");
        run("fix-1", "invoices", "", "north");
        run("north-3", "invoices", "", "north");
        assertThat(refused).hasSize(2);
        assertThat(refusalOf("north-rerun", north)).contains("'south-0'", "--for");
    }

    private void run(String key, String tables, String series, String indexes) {
        RunProfile profile = profile(key, tables, series, indexes);
        String refusal = refusalOf(key, profile);
        if (!refusal.isEmpty()) {
            refused.add(key);
            skipAsAdvised(refusal, profile);
            assertThat(refusalOf(key, profile)).isEmpty();
        }
        String id = ledger.run(key).id();
        Execution execution = ledger.view().execution(id).orElseThrow();
        TreeMap<String, Long> drawn = new TreeMap<>();
        words(series).forEach(name -> drawn.put(name, 1L));
        assertThat(ledger.apply(
                        new Command.Publish(id, 1, execution.number(), execution.series(), drawn, List.of(), "{}")))
                .isInstanceOf(Reply.Changed.class);
        ledger.apply(new Command.MarkPublished(id, null));
    }

    private String refusalOf(String key, RunProfile profile) {
        Reply reply = ledger.apply(ledger.admission(key, key, profile.use().namesSeries(), profile));
        return reply instanceof Reply.Refused refusal ? refusal.message() : "";
    }

    private void skipAsAdvised(String refusal, RunProfile pipeline, String... forKeys) {
        String command =
                Lists.filter(refusal.lines().toList(), NAME.asPredicate()).getLast();
        PublishedRuns published = ledger.view().published();
        List<Amendment> skips = new ArrayList<>();
        NAME.matcher(command).results().map(found -> found.group(1)).forEach(name -> {
            IndexUse use = pipeline.use();
            String pattern = published.find(name).isPresent() ? null : name;
            var scope = new Amendment.Scope(
                    pattern, pipeline.tables(), use.series(), List.of(), use.declared(), List.of(forKeys));
            Lists.filter(published.all(), run -> FilenameUtils.wildcardMatch(run.key(), name))
                    .forEach(run -> skips.addAll(published.indexes().skipsOf(run, scope)));
        });
        var batch = new Amendment.Batch(1, ledger.view().amendments().size() + 1, skips);
        ledger.apply(new Command.Amend(List.of(batch), null));
    }

    private static RunProfile profile(String key, String tables, String series, String indexes) {
        List<KeyColumn> columns = List.of(new KeyColumn("day", Type.VARCHAR));
        List<Claims> claims =
                Lists.map(words(indexes), index -> new Claims(index, columns, List.of(List.of(key)), null, 1));
        IndexUse use = new IndexUse(claims, List.of(), words(series), List.of(), Waivers.NONE);
        return new RunProfile(true, words(tables), List.of(), null, null, use);
    }

    private static List<String> words(String text) {
        return text.isEmpty() ? List.of() : List.of(text.split(" ", -1));
    }
}
