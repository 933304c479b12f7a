package reckon.raft;

/**
 * One coordinator, as its peers reach it.
 *
 * @param port for the ledger's traffic alone
 */
public record Member(String id, String host, int port) {}
