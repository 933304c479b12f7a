package reckon.ledger;

/** A submission that was turned away. It is a stored format. */
public record Refusal(String key, long submittedAtMillis, String error) {}
