# Is anything slower in 0.20.0?

**Yes: preparing a small night takes 14% longer, and so does the close of `many-nights.sql`.** The unprepared night and the hard one take what they did.

## How it was measured

0.18.0 (`353d787d`) and `16a73342` took turns, three times each, on an AMD EPYC of 32 cores that ran nothing else. The night had 200 million events of seed 60817, in 900 files.
Four slow stores ran side by side, each on eight cores together with its cluster of two workers of four slots. Each build ran its own scripts and examples:

    bench/store/isolated.sh DATA python bench/store/closes.py night --reckon "$PWD/bin/reckon" --seed 60817 --rounds 1 --cases close

The other three had the cases `run hard-run`, `many-close` and `hard-close`. All tables of a pipeline had one digest, in both builds, prepared or not. They were not compared with the reference.

| | 0.18.0, seconds | Now | MB through the store, medians | Workers' processor seconds, medians |
|---|---|---|---|---|
| Unprepared | 31.5, 30.9, 30.9 | 32.1, 30.6, 30.5 | 10,596; 10,546 | 73; 72 |
| **Preparing** | 28.6, 27.9, 28.0 | **33.2, 32.0, 32.0** | 10,340; 10,934 | 82; 93 |
| Its close | 5.9, 5.6, 5.7 | 5.6, 5.1, 5.8 | 510; 532 | 22; 20 |
| **Preparing `many-nights.sql`** | 28.4, 27.9, 28.2 | **34.0, 32.3, 32.4** | 10,338; 10,934 | 91; 107 |
| **Its close** | 7.6, 6.9, 6.9 | **8.1, 7.9, 7.9** | 502; 720 | 28; 29 |
| The hard night unprepared | 35.7, 35.4, 34.7 | 35.0, 34.4, 34.6 | 12,215; 12,027 | 77; 77 |
| Preparing it | 43.9, 42.6, 42.7 | 43.7, 43.1, 43.2 | 15,842; 15,823 | 160; 158 |
| Its close | 10.3, 9.5, 9.5 | 10.0, 9.1, 9.3 | 1,818; 1,910 | 40; 39 |

## What is slower

**Preparing** now ends with [regrouping](slices.md), which reads and writes the stored rows once more: 595 MB, or 1.5 s of this link, and some 4 s in all. The hard night is not regrouped, and takes what it did.
[What was to win that back](preparing-without-pauses.md) needs 2,048 files or two minutes, and this night has neither. Its link was already busy for 26 of the 28 s. The close gains little at this size, so preparing and closing together take 3 to 4 s longer.

**The close of `many-nights.sql`** moves 220 MB more and takes a second longer. The example's text has changed between the two builds, and we did not run one text on both. So we do not know whether the text or the engine costs that.
