# A void run's marker outlived its ledger

Seed 9534 of the simulator's random nights never published. An operator's void had written its marker, and the ledger was lost before the logbook had an entry for that run.
A recovery does not read markers, so the key was admitted again. Its run committed, could not take its place, and held up every run behind it. The real warehouses did the same, until someone moved the marker away.

Refusing the key at admission, or learning markers in a recovery, would miss a marker that lands late. Replacing the marker is not one step in a folder.
So a void run's marker now bars its key, and not only its run: the second run ends as void, as the key would have without the loss. That wastes one run.

The night that failed passes with this change alone, and so do seeds 0 to 9,999 (8d87bb1d).
