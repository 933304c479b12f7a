# Reading from several places

Events and rates often belong to different teams, and had to be copied under one `--input`. Only the last option was built.

| Option | Verdict |
|---|---|
| Allow absolute paths in SQL | The pipeline would name one site's buckets, and a repeat could not find its input moved. |
| Give each source a root of its own | Lists of expected files, records and repeats all know a file by one relative path. Two sources could then have the same. |
| A new field beside every root | The root travels in the run's settings, three kinds of request and a stored record, whose formats would all change. |
| **One store that hands each path to the store of its first name** | Chosen. A path stays `rates/a.csv` everywhere, so pinning, `--expect`, `filename` and repeats needed no new case. |

The mounts travel inside the root's text, parted by NUL, which no path has. `Mounts` alone reads and writes that. Without mounts the text is what it was, so no stored record changes.
What did change is each question of the form "is the input on S3", which is now asked of a file.

A mount needs no higher role than `input`, since it reaches nothing more: every node holds each place to its roots, and links to the place that they lie in. The nightly scheduler is also who needs it.
`published` cannot be mounted, or a submitter could forge the history that keeps rows from being billed again. A mount that no path uses is refused, because after a typo the run would bill from the stale folder of that name.

With `--input-on-workers`, mounted files count towards `--expect-files` though no machine has them, so a survey waits out a silent machine instead of ending early. `reckon reference` reads mounted files through a copy that Reckon's readers make.
