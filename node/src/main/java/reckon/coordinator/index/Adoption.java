package reckon.coordinator.index;

import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import reckon.api.PipelineRequest;
import reckon.coordinator.admission.Variables;
import reckon.ledger.PublishedRuns;
import reckon.ledger.Run;
import reckon.plan.RunProfile;
import reckon.plan.Type;
import reckon.plan.index.Amendment;
import reckon.plan.index.Claims;
import reckon.plan.index.UniqueIndex;
import reckon.plan.night.Night;
import reckon.sql.bind.BindSettings;
import reckon.sql.bind.Binder;
import reckon.sql.script.Wording;

/** Works out what earlier runs would have claimed, had they declared a pipeline's indexes. Its methods block. */
public record Adoption(PipelineRequest request, RunProfile profile) {
    /** For the indexes that read only variables, and the runs that have recorded those. */
    public List<Amendment> fromVariables(PublishedRuns published) {
        return profile.use().claims().stream()
                .filter(own -> own.constantKeys() != null)
                .flatMap(own -> published.indexes().adoptable(profile, own.index()).stream()
                        .<Amendment>flatMap(run ->
                                claimsOf(run, own).stream().map(claims -> new Amendment.Adopted(run.key(), claims))))
                .toList();
    }

    private Optional<Claims> claimsOf(Run run, Claims own) {
        Night night = run.profile().night();
        // Another pipeline's variable of the same name need not mean the same.
        if (night == null || Collections.disjoint(run.profile().tables(), profile.tables())) {
            return Optional.empty();
        }
        boolean onlyDates =
                own.columns().stream().allMatch(column -> column.type().kind() == Type.Kind.DATE);
        BindSettings then = new BindSettings(
                new Variables(Wording.variablesRead(request.sql(), request.variables()))
                        .recoveredFrom(night, onlyDates),
                Instant.ofEpochMilli(run.admittedAtMillis()),
                night.timeZone());
        return Binder.indexOfVariables(request.sql(), own.index(), then).map(UniqueIndex::claims);
    }
}
