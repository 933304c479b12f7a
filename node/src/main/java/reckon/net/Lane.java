package reckon.net;

/** Each lane to a node is its own connection, so that a heartbeat never waits behind a block. */
public enum Lane {
    /** Delivered on a network thread, so the receiver must not block. */
    CONTROL,
    /** Delivered on one thread of their own, unless {@link Receiver#tookAtOnce}. Blocking there slows the senders down. */
    BULK
}
