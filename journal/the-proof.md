# The proof at full size

## The questions

One machine shares its link, its store and its speed among all processes, so only real machines can answer these.

**On a small cluster** of four workers of 8 cores, with 1.2 billion events:

1. Is the close a sixth of 0.15.0's time and a tenth of Spark's, on the same machines and store?
2. Is the hard night right from a store, and what does preparing gain it?

**On sixteen such workers,** with 30 billion events in 86,400 files:

3. Do invoices appear 60 s after the last file, and after 120 s when half of the workers and the leader are lost?
4. What do the loss of all workers, a correction and an unprepared run cost, beside 0.15.0 and a bare read?
