# Which folders are a night's input

**The problem.** A filter chooses the folders, its meaning depends on the types of the keys, and those come from the folders. Release 0.12.0 broke the circle with one example
file, and read all folders whenever that did not work out. Testers found three ways in which another folder thus changed tonight's rows.

| Option | Verdict |
|---|---|
| All folders type the keys, as in DuckDB | Every year must be listed, and tomorrow's `depot=K7` reorders tonight. |
| Undeclared keys are always text | It has no circle, but breaks `day > DATE ...` and `depot + 1` in existing pipelines. |
| More examples, and the fallback | Tried twice. Each failure that remains is silent. |
| A choice that confirms itself | Chosen. |

**The rule.** A folder is ruled out if none of its rows would pass, were it added to the chosen folders, with the types that the keys would then have. The search starts with no folder,
so each is first judged by its own name. Then the choice is pinned, the pipeline is bound on it, and all folders are judged again, until nothing changes.

**Why other folders have no say.** The run is bound on the pinned files alone. A folder that is ruled out is judged, but is no part of another's judgement. The example lends only
columns to the first round, which the last round replaces. With one key of numbers or dates, and texts, the end is unique: a text that passes as text is in every choice that confirms itself, and without one each value is
judged in its own type. This is not shown for several keys that depend on each other; a search that goes round in a circle is refused, and asks for `hive_types`.

**Where all folders are pinned anyway,** as with `--expect`, on workers' disks or beside a folder without a key, a last check compares each key that is read with the type that the passing
folders give it. If they differ, the run is refused and asks for `hive_types`. Skipping the others instead would have left listed files unchecked. A repeat is spared that check.

**Two things are still taken from other folders' names,** since the pure rule stopped ordinary nights.

- `month=10` stays text beside `month=09`. Otherwise a published column would change its type each October, and a padded `day` on each tenth. The values have one width, so their order is the same, and the padded folder is always the earlier one.
- A key by which folders are chosen is text if one of them with a file makes it so, as in DuckDB. The pure rule made `depot = '7'` a number, which joined the rates of `7` and `007`.
  So a first `depot=K7` or `day=tmp` does change that key's type, and the independence above holds only for the columns and the keys further down.

**What is not pruned.** If no folder passes, all lend their columns. A column that the files store too rules out no folder: a row whose stored day contradicts its folder must fail the run,
and pruning would drop it silently. Sources with `union_by_name`, `store_rejects`, several paths or undeclared CSV have all files as their input, as in DuckDB.

**Promises.** The checks of files and the comparison on a repeat hold for a run's input, of which a folder that is ruled out is no part. To check it all the same would let tomorrow's half-written file refuse tonight.

**Cost.** The filter is computed three times over the folders' names, and the pipeline is bound once more for each other typing that they have. A pipeline that fits no example has all files surveyed before it is refused.
