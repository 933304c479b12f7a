# Leaving files out

One depot's truncated or doubled file refused a night of 900, and the refusal named only the first such file. The ways on were to move files or to rewrite the pipeline.

## Where an exclusion lives

| Option | Why not |
|---|---|
| An option of each source | It would change the pipeline's plan and the names of stored work, so `prepare`'s rows would be lost just when a night is in trouble |
| A field of each survey's request | Listings, key folders, waiting files and the record of a run would each need it handed on |
| In the input's root, beside the mounts (chosen) | |

The root already reaches every site, and is stored with the run. `MountedStore` hands the globs to each listing, so an excluded file is never opened.
No stored record has a new field, and stored rows are named by a file's place, so they stay in use: a run with other exclusions than its `prepare` reused all seven files that both had.

A repeated key compares the files that remain, and not the globs. So a repeat with the same globs is answered even after the excluded file has been mended, and one that lets it in is refused by name.
A glob that matches nothing is no error, since `**/*_resend*` may stand in every night's command. The price is that a misspelt one is not noticed, unless its file is faulty.

## Naming all files

Admission stops at the first source with damage, and looks for copies only among sound files. Making each step go on after a fault would have touched the binder's callbacks and every check behind them.
Instead each step names all that it found, and `Exclusions` admits the request again without those, to no effect, until nothing new turns up or eight tries are over.
That costs a refused night up to eight more admissions, and a sound night nothing. It is not timed on a large night.

A source of which no file is sound gets no such advice, since its options are the likelier fault.

## Left open

- `show` has the globs, and not the files that they matched.
- Damage beyond a file's start or footer is found by a scan, one file a run.
- A wrong size or checksum is listed for all files at once, as before, but without the options. `explain` without a cluster and `reference` name only the first fault.

## Two faults that an independent check found

- `--exclude 'day=4/depot=7'` left a folder out, but `*/depot=7` left out nothing, and that depot was billed. Exclusions had the rules of a source's path, where only a plain name is a folder. A glob now also counts for each folder above a file.
- `index adopt --input` refused a night with exclusions as other input. It now takes them from the run's record.
