# Which folders are a night's input

**The problem.** A filter chooses the folders, its meaning depends on the types of the keys, and those come from the folders.

| Option | Verdict |
|---|---|
| One example file types the keys, and all folders are read if that does not work out (0.12.0) | Testers found three ways in which the fallback silently changed tonight's rows. More examples were tried twice. |
| Undeclared keys are always text | It has no circle, but breaks `day > DATE ...` and `depot + 1` in existing pipelines. |
| The chosen folders type the keys, in a choice that confirms itself (0.13.0) | A code then becomes a number whenever its lettered or padded siblings are idle, and `depot = '007'` bills depot 7. It needed three exceptions and a refusal, and a tester still found [a wrong bill](bugs/idle-depot-retypes-its-key.md). |
| Refuse where the chosen folders and all folders give other types | It stops the night whenever one depot has a holiday. |
| **The names of all folders type the keys, as in DuckDB and 0.9.0** | Chosen. It deleted all those exceptions. |

**The rule.** A key's type comes from all its folders that hold a file, before any filter is looked at. So there is no circle, and leaving a folder out changes no key:
a run has the same types with `--expect`, on workers' disks, and for undeclared CSV, where all folders are read.

**Tomorrow's `depot=K7` makes tonight's `10` sort before `9`.** That was listed as a bug, and is none: DuckDB 1.5.1 gives the same rows for the same files. No rule can avoid both it and the wrong bill.
The folders `7` and `10` tonight and `K7` on another day are the same in both cases, and one pipeline means numbers and the other codes. Only `hive_types`, or a path that names the day, says which.

**A folder `day=tmp` with a file** makes `day` text. `day = '2027-01-04'` then still rules it out, and a repeat returns its result. `day = DATE '2027-01-04'` fails on it in a new run, as in DuckDB 1.5.1.
So a repeat is refused too: nothing shows that those rows are not tonight's. A NULL folder changes no type and refuses no repeat; here DuckDB makes the key text, and Reckon never has.

**Runs that exist already.** A queued run keeps the types of its first plan. A repeat, or a committed run that is made again, takes the types of its own files if its SQL no longer binds on those of all folders.

**The columns** still come from the chosen files alone. An example file lends them to find the filter. Then the choice is pinned, the pipeline is bound on it, and the folders are judged again, until nothing changes.

**What is not pruned.** If no folder passes, all lend their columns. A column that the files store too rules out no folder: a row whose stored day contradicts its folder must fail the run,
and pruning would drop it silently. Sources with `union_by_name`, `store_rejects`, several paths or undeclared CSV have all files as their input, as in DuckDB.

**Promises.** The checks of files and the comparison on a repeat hold for a run's input, of which a folder that is ruled out is no part. To check it all the same would let tomorrow's half-written file refuse tonight.

**Check.** Of 250 random trees and filters, 227 ended as in DuckDB 1.5.1. Fifteen differ by that NULL folder, seven are refused for ordering numbers as text beside `TEST` or `tmp`, and one runs where DuckDB fails.

**Cost.** If a pipeline reads an undeclared key below the first level, each folder above that key is listed: 2,555 listings for seven years of days, 16 at once. No file of theirs is opened. `hive_types` spares that.
