package reckon.ledger;

import java.util.Optional;
import reckon.ledger.Reply.Reason;
import reckon.ledger.Reply.Refused;

/** A name and a secret are each used once, and nothing brings a revoked token back. */
record TokenRules(Book book) {
    private static final int MOST_TOKENS = 10_000;

    Reply grant(Token token) {
        Optional<Token> rival = book.tokens().stream()
                .filter(known ->
                        known.name().equals(token.name()) || known.sha256().equals(token.sha256()))
                .findFirst();
        if (rival.isPresent()) {
            return isRepeat(rival.get(), token)
                    ? new Reply.Done()
                    : new Refused(
                            Reason.INVALID,
                            "The token '%s' has or had that %s. Each is used once, so choose another."
                                    .formatted(
                                            rival.get().name(),
                                            rival.get().name().equals(token.name()) ? "name" : "secret"));
        }
        if (!book.isPlace(token.project())) {
            return ProjectRules.noSuch(token.project());
        }
        if (book.tokens().size() >= MOST_TOKENS) {
            return new Refused(Reason.INVALID, "A cluster can make " + MOST_TOKENS + " tokens in its life");
        }
        book.note(token);
        return new Reply.Done();
    }

    private static boolean isRepeat(Token known, Token token) {
        return known.equals(
                new Token(token.name(), token.role(), token.sha256(), known.createdAtMillis(), false, token.project()));
    }

    Reply revoke(String name) {
        Optional<Token> token = book.tokens().stream()
                .filter(known -> known.name().equals(name))
                .findFirst();
        token.filter(known -> !known.revoked()).ifPresent(known -> book.note(known.asRevoked()));
        return token.isPresent() ? new Reply.Done() : new Refused(Reason.INVALID, "There is no token '" + name + "'");
    }

    /** A ledger that may have lost entries may have lost a revocation. */
    void revokeAll() {
        book.tokens().stream().filter(token -> !token.revoked()).forEach(token -> book.note(token.asRevoked()));
    }
}
