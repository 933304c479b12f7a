package reckon.coordinator;

import java.util.List;
import java.util.Optional;
import reckon.commit.Custody;
import reckon.commit.RecordedNumbers;
import reckon.commit.Recovery;
import reckon.commit.Survey;
import reckon.coordinator.commit.Publisher;
import reckon.plan.WarehouseMark;
import reckon.plan.index.Amendment;
import reckon.plan.published.Publication;
import reckon.plan.published.Receipt;

/** Takes the steps of a {@link Custody} one at a time, on a real ledger and warehouse. */
public record BlockingCustody(Publisher publisher) {
    public boolean verify() {
        return publisher.verify();
    }

    public boolean verifyWithPlaces() {
        return publisher.inCustody(Custody::verifyWithPlaces);
    }

    public Optional<Survey> audit() {
        return publisher.inCustody(Custody::audit);
    }

    public void requireWritable() {
        publisher.inCustody(Custody::requireWritable);
    }

    public boolean enter(Publication run) {
        return publisher.inCustody(custody -> custody.enter(List.of(run)));
    }

    public Optional<WarehouseMark> publish(Publication run) {
        return publisher.inCustody(custody -> custody.publish(run));
    }

    public void makeVoid(Receipt run) {
        publisher.inCustody(custody -> custody.makeVoid(run));
    }

    public boolean amend(List<Amendment> amendments) {
        return publisher.inCustody(custody -> custody.amend(amendments));
    }

    public int recover(Recovery.Choices choices) {
        return publisher.inCustody(custody -> custody.recover(choices));
    }

    public Optional<String> problem() {
        return publisher.problem();
    }

    public RecordedNumbers recorded() {
        return publisher.status().recorded();
    }
}
