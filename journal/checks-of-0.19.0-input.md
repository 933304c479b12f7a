# Checks of 0.19.0: the guards on input

An independent tester (a model) read the new rules for pinned versions, lists, links and exclusions, and ran 42 small deliveries through local clusters of this release and of 0.18.0.

## What was found

| Find | State |
|---|---|
| [A link into an excluded folder was left out](bugs/link-into-an-excluded-folder-left-out.md), which a new refusal advised | Mended |
| [A depot whose day had not come was left out](bugs/depot-whose-day-has-not-come-left-out.md) | Mended |
| [An excluded name with brackets was billed](bugs/excluded-name-with-brackets-billed.md) | Mended |
| Above the search, a list counts only under four names. | Open. Finding any name takes a listing of every folder above, which in a bucket may hold years. |
| Only the longer of two kinds of checksum is compared. 0.18.0 took the last one read, and so refused our example by chance. | Open. A file has one checksum from the listing to the stored verdicts. |
| An exclusion with a wildcard is not followed through a link outside the search, and none is into a mount. | Open |
| A file on a worker's disk can be rewritten after its checksum. | Open. It was shown in one process, and not on a cluster. |

No fix of the open ones was tried. Each has a test that is expected to fail, and a row in [the known issues](../docs/known-issues.md).

## What held

- Lists at the top with missing days, absolute names, ranges and two filters on one source; `_late/` at three depths; and the changelog's ways on with `day=2*/*.csv`, `resend.cs[v]` and an excluded `manifest.json`.
- 37 files that earlier releases misread gave the same rows or refusals as on 0.18.0.
- The changed tests are as strict as before. Each case that went asserted a rule that changed on purpose, and its opposite is now asserted.

The count of files against the leader's heap was only read. No machine was killed or cut off, and the workers' own disks were not tried on a cluster.
