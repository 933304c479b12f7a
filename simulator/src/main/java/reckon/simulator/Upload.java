package reckon.simulator;

/**
 * How one attempt's files fare, beyond their wait for the warehouse's bandwidth. Like a real upload it cannot be cancelled.
 *
 * @param seconds until the store answers
 */
record Upload(double seconds, boolean fails) {
    static final Upload PROMPT = new Upload(0, false);
}
