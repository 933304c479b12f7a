# Sound workers sit out when one machine has lost some links (partly open)

Superseded by [blame from the whole graph](../cut-links.md), which also ends the open cause.

- **Found by** a developer (a model), in the simulator. It costs time, and never a run.
- **First cause, fixed.** An attempt names all of its silent sources at once. The first complaint moved it, and the leader dropped the others, since the attempt had ended. A reader that missed eleven machines so seemed to miss one. In the next stage that sound source was excluded, and its output made again.
- **Fix.** `LinkJudge.remember` keeps those complaints as evidence for the reader's next. They cause no verdict of their own, or two mute machines would get their readers excluded.
- **Test.** `ExclusionTest.aReaderThatMissesSeveralSourcesIsExcludedInsteadOfTheFirst`
- **Second cause, open.** The known case, a chain of broadcasts, was blamed on `LinkJudge`, which never hears of it. All workers below a relay that is cut off pull at once from the same few producers. Some lose to a copy, and are [excluded for that](../failure-detection.md#who-sits-out-after-a-lost-race). `CostlyFaultsTest.aMachineThatHasLostSomeLinksGetsNoSoundWorkerExcluded` is expected to fail.

Simulated on 64 machines, as means of eight nights: seconds, and in brackets the sound workers that sat out.

| | Shuffles, one machine hears five sixths | Chain, it has five sixths of its links | Chain, it is deaf |
|---|---|---|---|
| 0.6.0 | 9.0 (1.0) | 15.6 (5.5) | 15.0 (3.0) |
| **All complaints count** | 7.2 (0.1) | 15.6 (5.5) | 15.0 (3.0) |
| And only who loses races in two stages sits out | 7.2 (0) | 16.5 (0.4) | 16.5 (0) |
| The same, but at once if no source has answered it | | 16.5 (2.0) | 14.9 (1.3) |

The third row ends the symptom, but every chain with many broken links takes longer. It also failed both tests of deaf machines, one with 22.3 s where 17.8 s are allowed.
The fourth needs a new report from each attempt that pulls, and still excludes sound workers. Neither was kept: fewer exclusions made no night shorter.

With a single broken link nothing tells which end is at fault, and one of the two sits out.
