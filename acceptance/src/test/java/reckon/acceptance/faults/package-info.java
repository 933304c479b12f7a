/**
 * Faults on real processes. A {@link reckon.acceptance.faults.Trial} runs a cluster with clients and readers and
 * records what they see; the checks hold that against docs/promises.md, and know nothing of the engine's inside.
 */
package reckon.acceptance.faults;
