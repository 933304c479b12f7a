# What was listed is billed, excluded or refused

Each check of a delivery had a class of files that it let pass in silence, because refusing them could stop a sound night. Independent testers (models) billed a short night through each.
We now refuse, and made sure that `--exclude` is a way on from every such refusal.

## Missing folders

A list may cover years, so 0.18.0 missed a file only in a folder from which others were read. That passed a depot of which nothing had come, and refused today for tomorrow's half delivery.
The right question is whether the pipeline could take a row of the file, and only the bound pipeline can answer it.

So the listing reports every named file that the path matches. One without folder keys refuses at once. The others wait in `RunInput` until `MissingFiles` applies the filter that also chooses folders.
A search that is kept to some folders reports one file for each folder beyond them, and only the first such search does, so a list of seven years costs one record a folder.

- Our first thought was to confirm with the store that such a file is really missing. That would pass a file which arrives after the listing, and is not billed.
- A run that waits without a plan stores these files in its listing, with the fingerprint `absent`, and is judged at its turn. No stored record has a new field.

## The sender's spelling

| Option for absolute names | Why not |
|---|---|
| Refuse a list of which no line matches | It refuses a whole night, and a list for another source |
| Match each line by its longest end | `/export/old/rates.csv` would be taken for `rates.csv` |
| Learn what the sender calls the list's folder from the files that came, and take the outermost (chosen) | |

If no file tells, any end of the name that the path matches is missing. A wrong match cannot bill anything: the file must then have that checksum, or the run is refused.
Backslashes, sizes, blanks, decomposed umlauts and the folder's own name in front are tried only if the literal name is no file.

## Exclusions

An exclusion of a file now holds for the links to it, [if it spells out their target](bugs/link-into-an-excluded-folder-left-out.md). The other direction has two meanings: `--exclude day=latest` was the manual's way to read a day once, and `--exclude latest.csv` may be meant to withdraw its rows.
Leaving the target out would have emptied the first user's night without a word, so both are refused. A hard link stays a copy, since the refusal of copies offers `--exclude` for one of the two.

An exclusion without a wildcard must name a file, a folder or a link, or a path of `--expect`, of a list of checksums or of a table. A run that exists is not asked again, since its file may have been deleted since.

## Markers

A listed file that nothing reads was a marker unless it had the ending of a format, and `.json` did not count. Now it is one only if it is empty or named as one.
We did not add a word for markers to the list: the request is stored, and `_DONE`, an empty file or `--exclude` covers each case. The price is that a run cannot wait for a `manifest.json` that it does not read.

## Underscores

Folders such as `_late/` are now searched, but for `_temporary`, `_delta_log` and `_spark_metadata`. Beside key folders, they are kept as one more folder to list, so that a `_logs/` does not end the ruling out of old days.
That costs a listing of all that lies under `_archive/`, unless a folder store is told to exclude it.
