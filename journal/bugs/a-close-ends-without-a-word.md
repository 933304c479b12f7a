# The benchmark's close ended without a word, and left its workers stopped

- **Found by** us, on real machines, where it once cost 18 core-hours.
- **How it showed:** The step `close` of `deploy/night.sh` ended on the client with no message, and the workers' hosts had no workers. Or the workers were stopped in the middle of a run.
- **Cause:** The workers stopped first, and then waited for a mark with the start. Under `set -e`, a quiet `curl`, or a `status` whose error went into a pipe, ended the client before it wrote that mark.
  The mark of an earlier try with the same key started the workers at once. A key that had been published gave the old answer as a new time. And the workers' step returned while the run went on, so their next step could stop them under it.
- **Fix:** The client first checks the leader, the key and that no run is open. Only then does it call the workers to stop, with an id for this try. They answer with that id, and start again even if the client gives up.
  Each wait has an end and a message, a failed request is repeated, and any other failure names its step and line.
- **Cost:** A few hundred small requests before the start, which the close's count of traffic leaves out.
- **Test:** `BenchmarkCloseTest`.
