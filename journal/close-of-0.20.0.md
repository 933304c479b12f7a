# The close of 0.20.0 at full size

## The questions

One machine shares its link, its store and its speed among all processes. There, a close of [regrouped rows](slices.md) sends almost nothing through the first exchange, but that exchange costs nothing there either. So only sixteen real workers, with 30 billion events in 86,400 files, can answer these:

1. Does the close take 42 s, and the worst night 80 s? What does 0.18.0 take on the same machines, in turn?
2. Can a store serve every task of the dedup its slice of every bundle, as quickly as the cores take the rows?
3. Is a quarter redone when all workers are lost during the charges?
4. What does regrouping cost the preparation, and what does it gain the close by itself?
