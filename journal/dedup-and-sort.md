# Dedup and sort in Java

## The problem

Dedup, ranks and numbering are the steps that every billable row passes. DuckDB can run them as windows, but the earlier
library measurements (carried over) had its dedup at about a million rows a second. The aim was 20 million for choosing
winners and 10 million for sorting invoice lines, with DuckDB's exact order for every type.

Data, machine and method are those of [pages.md](pages.md): a million billable events, one core, nanoseconds a row, the
best of nine. DuckDB 2.0 ran on one thread from its own table, with its result only counted, so its figures leave out
moving the rows in and out.

| | Java | DuckDB |
|---|---|---|
| Dedup of 17 columns, 5% losers: choosing | 55 | |
| The same, with the winners copied out | 81 | 393 |
| Sort by customer, time, shipment, type and leg | 56 | |
| `row_number` in that order, with 6 columns copied out | 97 | 414 |
| The first run of those two in a JVM that has not compiled them | 213 and 258 for choosing and sorting | |

The sort met its aim (18 million rows a second). Choosing winners reached 18 million and missed its own; the table for
a million keys is 16 MB, and the time goes to waiting for it and for the columns of the rows that meet.

## Types are handled once

`Canonical` recodes the few types whose bits do not compare as signed numbers: floating point, unsigned 64 and 128 bits,
INTERVAL and TIMETZ, also inside lists and structs. After it, hashing, sorting and filtering know six kinds of vector and
no types, and the common types are not even copied.

We expected intervals to be normalised by truncating, so that `1 day -1 hour` and `23 hours` would differ. DuckDB 2.0
calls them equal. The tests now ask DuckDB about seeded awkward values of every type, rather than trust our reading.

Ties break on the remaining columns, but 0.0 and -0.0 tie there too, and arrival would have chosen between them. So every
order ends with the raw bits of such columns.

## Dedup: rows stay where they arrived

This table is now `BestRows`, and mostly gets [only the rows that may have rivals](after-the-scan.md#three-designs).

The table holds 32 bits of the hash and the place of the key's best row, in one word. A row with a new key is neither
compared nor copied, and the table grows without reading a row. Losers are flagged, and dropped once they outnumber the
winners: 3 million rows of 1,000 keys stay under 4 MB. Sorting instead would cost about what the window costs, and would hold
every row.

| Loading 256 rows' slots before using them | With | Without |
|---|---|---|
| Choosing winners | 59 | 66 |
| Building a join's key table | 33 | 46 |
| Probing it | 17 | 23 |

We expected more from that for dedup; its gain is within the noise.

A profile of the whole job on 200 million events showed that growing the table cost as much as searching it. Tables of
up to 8 MB now grow fourfold, and the taken slots are found without a branch. Side by side, the table's share fell from 471
to 311 of about 8,600 samples. Two other changes in that run gained nothing and were dropped: hashing a dictionary
column without an array in between, and not joining batches for forward edges.

## Sort: one array of numbers

A row becomes one `long`: its position, below as many leading sort columns as fit once each is cut to its real range and
divisor. Customer and time take 44 bits. Rows that are still equal are sorted again from the next column with ranges
taken anew, so tie columns are read only where they decide. There are no key rows to build, whose width would be that of all ties.

| Run side by side | Invoice lines | Unique 16-byte text |
|---|---|---|
| Merge sort that compares columns (`MAX_COMPARED_ROWS` unbounded in 479266a) | 500 | 1,355 |
| Packed numbers, `Arrays.sort` (`RadixSort.MIN_ROWS` unbounded in 479266a) | 164 | 149 |
| Packed numbers, radix sort | 61 | 56 |

The JDK's sort has vector code for some processors, and we hoped that it would make our own needless. It did not on this one.
Both losers remain for what they do best: comparing for up to 8 rows and for nested values, the JDK's for up to 128.

## Huge pages were the largest single gain

With `-XX:+UseTransparentHugePages` and no other change, the sort went from 113 to 59, the window from 210 to 104 and building a
key table from 61 to 34. Random access to a few tens of megabytes is bound by address translation on this virtual machine.

## The smaller operators

| | | |
|---|---|---|
| Assigning 500 ranges | 43 | 102 when each row ran its own binary search (543094d); now all rows take each step together, and a row that ties on the first column searches only the cuts that it ties with |
| Sample | 51 | it counts copies of each row, so that a row that is 40% of the input is not missed whole |
| Building a sieve, testing it | 51, 9 | 12 bits a distinct key, five of them in one word; under 1.4% of other keys pass |
| Filter on a dictionary, on a number | 0.9, 2.3 | |
