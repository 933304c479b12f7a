# Where the time goes, from a bucket

## The questions

One machine cannot show what a link carries, what a store of many machines gives, or what a worker of eight slots does with its share of 30 billion events.

**On two workers of eight cores,** each with its share of the full night, and a store of sixteen machines:

1. An earlier cluster read 180 MB/s a machine. Do the links set that, or the store? The answer sizes the large cluster.
2. How long does a large worker take to start, and what do its collector's pauses cost?
3. Do the scripts work, and how long do generating and the audit take?

**On sixteen such workers,** with 30 billion events in 86,400 files: where does the time of an unprepared night go, and of a close?
