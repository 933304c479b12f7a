# The bounds of the guards on input

Several guards stopped looking at a bound, or took an error for an absence, and passed the rest. The rule is now that a guard which cannot finish refuses.
This is every bound and caught error that we found between the listing and the plan, outside the formats' own readers.

## Bounds

| Guard | Bound in 0.18.0, and beyond it | Now |
|---|---|---|
| A list of checksums | 64 MiB. The rest was dropped. | None. It is read in pieces of 4 MiB, and only lines that concern the source are kept. |
| A line of it | An unknown form was passed over. | A line of 16,384 characters, or one with a checksum in an unknown form, refuses. |
| Words that a copy's name adds | 8. More were not compared. | None |
| Files with the same words | 16 were compared. | All |
| Files that differ only in marks, such as `(7)` | Each was compared with the 16 nearest in size. | Over 16 are first split by their starts, and then all pairs are compared. Over 256 that begin alike refuse. |
| Folders above the input that may be a Hudi table | 4 | None |
| Files of a source | 500,000, then refused | The same. Missing files and those that an underscore hides count too. |
| Rows by which a copy is shown to have no wanted row | 10 rows or 4 KiB. A longer copy refuses. | The same |
| The start by which files are first compared | 16 KiB. Equal starts are then read to their ends. | The same |
| Key folders that are looked into | 256 on one level. All of those are then listed and read. | The same |
| Levels of key folders in which types are sought | 8. Deeper folders have a say only if they are read. | The same. No file is left out by it. |
| Examples that are tried for binding | 256, then refused | The same |
| Tries to name all faulty files | 8 tries and 1,000 names. The run is refused in any case. | The same |
| Links that are followed | 40, as in Linux. More are a circle. | The same |

Comparing all pairs of a family was the first idea, but each pair of small files costs a reading at the shorter one's length, so 900 downloads would take 400,000 readings.
Two files can be copies only if they agree as far as the family's shortest goes, and that takes two readings of each to tell.

## Errors

| Where | In 0.18.0 | Now |
|---|---|---|
| A link to a folder | Any error but "permission denied" meant that it leads nowhere. | Only "no such file", a file in the place of a folder, and a circle do. Java has no types for the last two, so the path is followed by hand. |
| Looking for a list above the search, `_temporary`, or a table's log | Any error meant that it is not there. | The same three. Above the input, a refused permission does too, since a run's rights may end there. |
| The same above the input in a bucket | Any error that was not transient | Only a 403 |
| Looking for a file's writer | Any error meant that it has none. | Only "no such file". The processes of other users still cannot be seen, which the quiet time is for. |
| `b.csv.sha256` without a checksum | Passed over | Refused, unless it is empty |
| Two checksums of one kind for a file | The last one won. | Refused. Of different kinds, [each is compared](bugs/list-or-checksum-passed-over.md). |
| An excluded folder or link | It was searched, so its errors failed the run. | It is searched only for links, and its errors are passed over: excluding it is the way on. |
| A machine that cannot read its copy | It holds no copy for this run, and a file without any refuses. | The same |
| A stamp or an entry of stored work that cannot be read | A miss, so the file is read | The same |

A list that is deleted between the listing and its reading is taken as not there, which is true of the input from then on.
