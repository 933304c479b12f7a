package reckon.coordinator.admission;

import java.util.List;
import java.util.SortedMap;
import reckon.api.PipelineRequest;
import reckon.coordinator.planning.Planning;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Project;
import reckon.plan.Source.PinnedFile;
import reckon.plan.StagePlan;
import reckon.plan.index.Claims;
import reckon.plan.index.IndexUse;
import reckon.plan.night.InputRecord;
import reckon.plan.night.Night;
import reckon.plan.published.RunProfile;
import reckon.planner.revise.Revisable;
import reckon.planner.stage.Planned;
import reckon.sql.script.Wording;

/** A planned request, and what it bills. Ledgers and warehouses store its hashes, so their recipes never change. */
public record Billing(PipelineRequest request, Pipeline pipeline, Revisable.Plan plan) {
    public Billing(PipelineRequest request, Planning planning) {
        this(
                request,
                planning.pipeline(),
                Revisable.plan(planning.pipeline(), planning.statistics(), planning.options()));
    }

    public Planned planned() {
        return plan.planned();
    }

    StagePlan stages() {
        return planned().plan();
    }

    public SortedMap<String, PinnedFile> files() {
        return InputRecord.pinnedFiles(stages().sources());
    }

    /** @param formerDigest as in {@link Night} */
    public RunProfile profile(String formerDigest) {
        Variables read = new Variables(Wording.variablesRead(request.sql(), request.variables()));
        List<String> files = InputRecord.filesOf(stages().sources()).stream()
                .map(file -> file.path() + " " + file.bytes() + " ")
                .toList();
        NamedSeries series = NamedSeries.of(stages());
        return new RunProfile(
                        true,
                        Lists.filter(
                                Lists.map(stages().tables(), StagePlan.Table::name), name -> !Claims.isTable(name)),
                        Planning.publishedPaths(stages().sources()),
                        request.replaces(),
                        new Night(
                                        request.timeZone(),
                                        Night.hashOf(List.of(request.sql(), request.variables(), files)),
                                        formerDigest,
                                        read.hashes(),
                                        read.periods(),
                                        "")
                                .excluding(request.exclude()),
                        new IndexUse(
                                Lists.map(pipeline.indexes(), Claims::of),
                                pipeline.claimed(),
                                fullNames(series.constants()),
                                fullNames(series.prefixes()),
                                request.waivers()))
                .in(request.project());
    }

    private List<String> fullNames(List<String> series) {
        return Lists.map(series, name -> Project.fullName(request.project(), name));
    }
}
