package reckon.ledger;

/**
 * A submission that is still being planned, and that any leader can cancel. It is a stored format.
 *
 * @param submitter the name of its token
 */
public record Announcement(String ticket, String key, String submitter, long submittedAtMillis) {}
