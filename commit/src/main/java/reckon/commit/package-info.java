/** The commit protocol, as a state machine without I/O, threads or clock. Start at {@link reckon.commit.Committer}. */
package reckon.commit;
