package reckon.coordinator.index;

import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import reckon.api.PipelineRequest;
import reckon.coordinator.admission.Variables;
import reckon.ledger.Run;
import reckon.plan.KeyColumn;
import reckon.plan.Lists;
import reckon.plan.Type;
import reckon.plan.index.Amendment;
import reckon.plan.index.Claims;
import reckon.plan.index.IndexHistory;
import reckon.sql.apart.Binders;
import reckon.sql.bind.BindSettings;
import reckon.sql.index.AdoptionSql;
import reckon.sql.script.Wording;

/** Adopts runs into an index that reads only variables, whose keys the ledger keeps itself. Its methods block. */
record ConstantClaims(ClaimBuilder builder, PipelineRequest request) {
    /** Empty unless the index reads only variables, and the run has recorded those. */
    Optional<Claims> recordedBy(Run run, String index) {
        // Releases that had no indexes did not record how a day was spelt, which only a DATE can do without.
        return claimsOf(run, index, true)
                .filter(claims -> run.profile().indexes() != null
                        || claims.columns().stream()
                                .allMatch(column -> column.type().kind() == Type.Kind.DATE))
                .or(() -> claimsOf(run, index, false));
    }

    private Optional<Claims> claimsOf(Run run, String index, boolean inAnySpelling) {
        Variables given = new Variables(Wording.variablesRead(request.sql(), request.variables()));
        return Optional.ofNullable(run.profile().night())
                .map(night -> new BindSettings(
                        given.recoveredFrom(night, inAnySpelling),
                        Instant.ofEpochMilli(run.admittedAtMillis()),
                        night.timeZone()))
                .flatMap(then -> Binders.SHARED.indexOfVariables(request.sql(), index, then))
                .map(Claims::of);
    }

    /** @param byRun claims in one index */
    void adopt(Map<String, Claims> byRun) {
        if (byRun.isEmpty()) {
            return;
        }
        Claims any = byRun.values().iterator().next();
        List<Claims> others = Lists.map(
                builder.standingBeside(request.project(), any.index(), List.copyOf(byRun.keySet())),
                IndexHistory.Held::claims);
        AdoptionRequest.require(
                others.stream().allMatch(claims -> KeyColumn.match(claims.columns(), any.columns())),
                "The unique index %s has other columns than %s."
                        .formatted(any.index(), KeyColumn.describe(any.columns())));
        if (others.stream().anyMatch(Claims::hasFiles)) {
            Map<AdoptionSql.Keys, List<KeyColumn>> queries = new LinkedHashMap<>();
            byRun.forEach(
                    (run, own) -> queries.put(AdoptionSql.ofConstants(run, own.columns(), keysOf(own)), own.columns()));
            var target = new ClaimBuilder.Target(
                    any.index(),
                    Objects.requireNonNull(any.table()),
                    Lists.map(any.columns(), KeyColumn::name),
                    any.columns());
            builder.adopt(target, queries, request, ClaimBuilder.Scene.NONE);
            return;
        }
        Map<List<String>, Long> times = Lists.join(others, byRun.values()).stream()
                .flatMap(claims -> keysOf(claims).stream())
                .collect(Collectors.groupingBy(key -> key, Collectors.counting()));
        List<Amendment> adoptions = new ArrayList<>();
        byRun.forEach((run, own) -> {
            builder.requireItsCount(run, own);
            long twice = keysOf(own).stream()
                    .distinct()
                    .filter(key -> times.getOrDefault(key, 0L) > 1)
                    .count();
            adoptions.add(new Amendment.Adopted(run, own, twice == 0 ? null : new Amendment.Duplicates(twice, null)));
        });
        builder.publisher().amend(adoptions);
    }

    private static List<List<String>> keysOf(Claims claims) {
        return Objects.requireNonNullElse(claims.constantKeys(), List.of());
    }
}
