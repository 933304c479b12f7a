package reckon.ledger;

import java.util.Optional;
import reckon.ledger.Reply.Reason;
import reckon.ledger.Reply.Refused;
import reckon.plan.Retention;

/** The rules by which a published run gives up its files. */
final class Retirements {
    private final Book book;

    Retirements(Book book) {
        this.book = book;
    }

    Reply retire(String key, boolean forget) {
        Run run = book.run(key).filter(found -> found.state().isCommitted()).orElse(null);
        if (run == null) {
            return new Refused(Reason.NO_SUCH_RUN, "No run is published under key '" + key + "'.");
        }
        if (run.retention() != Retention.KEPT) {
            return new Reply.Changed(run);
        }
        if (run.state() == Run.State.COMMITTED) {
            return new Refused(
                    Reason.WRONG_STATE,
                    "Run '%s' is committed and not published yet, and `reckon status` says what it waits for. Retire it once it is published, or give it up with `reckon void %1$s`."
                            .formatted(key));
        }
        Optional<String> use = forget ? Optional.empty() : useOf(run);
        if (use.isPresent()) {
            return new Refused(
                    Reason.STILL_READ,
                    "%s. Without run '%s' it would miss those rows, and could bill them again unless an index claims them. Give --forget to retire it all the same."
                            .formatted(use.get(), key));
        }
        return new Reply.Changed(book.put(run.with(Retention.RETIRING)));
    }

    Reply markRetired(String runId) {
        return book.runById(runId)
                .filter(run -> run.retention() != Retention.KEPT && run.state().isCommitted())
                .<Reply>map(run -> new Reply.Changed(book.put(run.with(Retention.RETIRED))))
                .orElseGet(() -> new Refused(Reason.WRONG_STATE, "Run " + runId + " is not being retired"));
    }

    private Optional<String> useOf(Run run) {
        PublishedRuns published = book.publishedBeside(run);
        Optional<Run> mayBeVoid = published
                .replacementOf(run.key())
                .flatMap(book::run)
                .filter(replacement -> replacement.state() == Run.State.COMMITTED);
        if (mayBeVoid.isPresent()) {
            return Optional.of("Its replacement '%s' is not visible yet"
                    .formatted(mayBeVoid.get().key()));
        }
        return book.runs().reversed().stream()
                .filter(reader -> reader.state() != Run.State.FAILED)
                .filter(reader -> reader.isBeside(run) && !reader.buildsClaims() && !reader.isTrial())
                .flatMap(reader -> reader.namedPaths().stream()
                        .filter(path -> published.shows(run, path, null))
                        .map(path -> "The pipeline of run '%s' reads %s".formatted(reader.key(), path)))
                .findFirst()
                .or(() -> run.profile().recorded()
                                || published.replacementOf(run.key()).isPresent()
                        ? Optional.empty()
                        : Optional.of("The release that published it did not record which tables pipelines read"));
    }
}
