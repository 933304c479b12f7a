package reckon.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import reckon.ledger.Command;
import reckon.ledger.Reply;
import reckon.plan.WarehouseMark;
import reckon.raft.Outcome;
import reckon.warehouse.Contents;
import reckon.warehouse.Logbook;

/** The warehouse changes in the middle of a survey. */
class OvertakenSurveyTest {
    private static final Contents NOTHING = new Contents(List.of(), List.of());
    /** To a ledger that does not know its run, that is a reason to ask for a recovery. */
    private static final Contents HALF_WRITTEN =
            new Contents(List.of(), List.of(new Contents.Damage("night", "cut short", false)));

    private final ScriptedHost host = new ScriptedHost();
    private final Custody custody = new Custody(host.term);

    @Test
    void aSurveyThatTheLogbookHasOvertakenIsTakenAgain() {
        Logbook.Entry own = bind();
        verify(
                new Place(List.of(own), HALF_WRITTEN),
                new Place(List.of(own, entry(own.ledgerId(), 2, Map.of())), NOTHING));
        assertThat(custody.standing()).isInstanceOf(Standing.InStep.class);
    }

    @Test
    void oneThatItHasNotAsksForARecovery() {
        Place place = new Place(List.of(bind()), HALF_WRITTEN);
        verify(place, place);
        assertThat(custody.standing()).isInstanceOf(Standing.Behind.class);
    }

    @Test
    void aFounderNotesAnothersWarehouseWhoseMountVanishesAtOnce() {
        verify(new Place(List.of(entry("another", 1, Map.of("SHP", 7L))), NOTHING), new Place(List.of(), NOTHING));
        assertThat(host.commands).contains(new Command.Remember(Survey.MET_A_WAREHOUSE, ""));
        assertThat(custody.standing()).isInstanceOf(Standing.Behind.class);
    }

    private record Place(List<Logbook.Entry> entries, Contents contents) {
        Object answer(Request<?> request) {
            Logbook.Entry last = entries.isEmpty() ? null : entries.getLast();
            return switch (request) {
                case Request.ReadLogbook _ -> new Logbook.Reading(entries, last, entries.size(), List.of());
                case Request.EndsAt end -> end.last().equals(last);
                case Request.ReadContents _ -> contents;
                case Request.ReadFailures _ -> Set.of();
                case Request.MissingRuns _ -> List.of();
                case Request.HasTraces _ -> false;
                default -> throw new AssertionError("the warehouse was asked for " + request);
            };
        }
    }

    /** @param later answers once the contents have been read. Every command is confirmed, and none applied. */
    @SuppressWarnings("unchecked")
    private void verify(Place first, Place later) {
        Later<Boolean> verified = custody.verify();
        host.term.send();
        Place place = first;
        for (int asked = 0; !verified.isDone(); host.term.send()) {
            if (asked < host.requests.size()) {
                Request<?> request = host.requests.get(asked);
                ((Later<Object>) host.answers.get(asked++)).complete(place.answer(request));
                place = request instanceof Request.ReadContents ? later : place;
            } else {
                host.outcomes.removeFirst().complete(new Outcome.Applied(new Reply.Done()));
            }
        }
    }

    private Logbook.Entry bind() {
        Logbook.Entry own = entry(host.ledger.view().ledgerId(), 1, Map.of());
        var _ = host.ledger.apply(1, 1, new Command.Bind(own.mark(), own.series()));
        return own;
    }

    private static Logbook.Entry entry(String ledgerId, long number, Map<String, Long> series) {
        return new Logbook.Entry(
                new WarehouseMark("w", 1, number), ledgerId, "", new TreeMap<>(series), null, List.of(), List.of());
    }
}
