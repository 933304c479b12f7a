# Scanning CSV quickly

## The problem

The CSV night was 9% slower than in 0.2.0. The aim was 1.2 GB/s a core for the whole scan. In a worker's profile, a third of the scan went to
writing down where each of a line's 21 fields ends, though the filter then dropped 96% of the lines. Finding the bytes, which
the last change had worked on, was 6% with AVX-512.

Figures are thread CPU times on one core of an EPYC (Zen 5), under a load of 15 to 45 on the other 31, from the page cache. AVX2 means
`-XX:UseAVX=2` on that processor. Runs of one build differ by up to 20%. The rows of every timed scan had the same hash as with 0.3.0.

## The roofline

A line of the night has 180 bytes. Instructions are estimated from the source, at four a cycle and 3.3 GHz.

| Step | Least, ns a line | Why | In the profile, ns |
|---|---|---|---|
| The kernel's copy, the copy to the heap, CRC-32C | 18 | Measured. A mapped file would save most, but may shrink while it is read. | 19 |
| A bit for each delimiter, quote and control character | 4 | 0.02 ns a byte in a loop by itself | 5 |
| Find the line's end, count its fields, test the first | 6 | About 80 instructions | 16 |
| The filter's column | 5 | About 60 | 9 |
| 17 columns of 4% of the lines | 5 | About 100 a field | 12 |
| All | 38, or 0.7 cycles a byte | | 61, or 1.1 |

## The design

- **`Splitter` alone says what a record is**, a byte at a time. `FieldEnds` takes the lines that are plainly good: it finds the next control
  character, and counts the delimiters before it by their bits. Quotes are passed by a running parity. Whatever else it meets goes to
  the splitter, so every fault is found and worded in one place, and a test holds the two against each other.
- **A field is found when it is asked for**, as the n-th bit after the line's start or after the column before.
- **Few short words are numbered.** A field of up to 24 bytes is looked up as three longs. The filter then runs once a word.
- **Numbers and times are read eight bytes at a time.** As before, that code only answers where the grammar would say the same.

## Each change's own gain

The night's events, with its filter and 17 columns. MB/s, medians.

| Change | AVX2 | AVX-512 |
|---|---|---|
| Counting fields, with a cursor for each row; words for numbers (a prototype) | 1,085 to 1,310 | 1,456 to 1,727 |
| A cursor for all rows, and a short loop for lines without quotes (210057f) | not timed | about 100 ns a line, to 90 to 99 |
| The Vector API for the bits (613dc04) | 1,229 to 1,643 and 1,771 | 1,464 to 1,705 and 1,718 |
| Numbered words (cb92985), in turn in one process | not timed | 2,015 to 2,274 |
| No advice to read what is cached (dfb309a); timed with all advice off | not timed | 1,916 to 2,043 |

## Other files

0.3.0 and now, in MB/s, the median of seven. They have the night's filter, unless all rows are read.

| | AVX2 | AVX-512 |
|---|---|---|
| The night | 1,055, **2,248** | 891, **2,072** |
| The same, before the trial of vectors | 1,055, 1,204 | 891, 1,945 |
| The same, ms for the first 0.6 GB in a JVM without a start-up cache, after the trial | 1,630, 1,112 | 2,030, 1,255 |
| Every field in quotes | 334, 2,143 | 281, 2,099 |
| CRLF | 1,232, 2,618 | 1,538, 2,543 |
| Semicolons | 1,174, 2,345 | 1,370, 2,325 |
| Long text with commas and doubled quotes | 718, 1,694 | 699, 1,678 |
| Text of several lines | 593, 1,456 | 655, 1,458 |
| 201 columns | 1,286, 2,664 | 1,499, 2,582 |
| 3 columns, 15 bytes a line | 303, 602 | 309, 544 |
| A delimiter of two bytes | 563, 567 | 535, 374 |
| All rows | 343, 592 | 367, 563 |
| All rows, in quotes | 132, 602 | 193, 540 |
| All rows of 201 columns | 288, 245 | 275, 309 |

The night's 891 was a slow sample: other processes gave 1,183 to 1,456. The last row and the long delimiter are level within the noise; the best
of seven were 292 and 323, and other samples of that delimiter 311 and 497.

## The whole job

CPU seconds of one worker on one core for 16 million events, with AVX2, in three fresh clusters under a load of about 45. The other changes of 0.4.0 count too.

| | 0.2.0 | Now |
|---|---|---|
| First run, begun as the cluster is ready | 6.6, 7.4, 7.7 | 7.1, 7.6, 7.6 |
| Median of the next three, in a build with the rehearsal below | 4.1, 5.3, 4.3 | 3.4, 4.0, 3.0 |

**At this size a first run gains nothing.** The compiler takes over half of it, and the CSV code is a tenth of the compiler's time. 200 million events were not timed here.

## What lost

Thrown away without a commit, but for the first.

| Idea | Result |
|---|---|
| Only loops that the compiler vectorises | It has no instruction to gather a bit of each byte. Two masks took 0.136 ns a byte with AVX2 and 0.04 with AVX-512, against 0.02 with the Vector API. Shifts for the multiplication gave 0.148, and 32-bit lanes 0.09 but interleaved bits. The loop stays in `ByteMasks`, for processes that have had no trial. |
| The Vector API from the first byte | It takes 0.3 CPU s to become fast. After Snappy's trial, and with its thresholds, it takes 0.04. |
| Buffers of 128 KiB to 1 MiB, and reads of 64 to 256 KiB | 1,786 to 2,055 against 1,916. We had guessed that the fields missed the cache. |
| More inlining | 5% at best |
| A CSV job in the start-up rehearsal | First runs of 6.2 to 8.4 CPU s, against 6.2 to 7.8. The noise could hide half a second. |
| Leaving quoted line breaks to the plain splitter | Slower than 0.3.0 on such files, 484 against 780 |

The code was to stay as long as it was, and grew by about 370 lines. One splitter for both jobs would be shorter, but
its faults would again hang on bit masks.

## What is left

A scan of all rows takes 17 ns a field, which is over twice what its instructions should. Lines with spaces around quotes, a tab in a field
without quotes, or a long delimiter go a byte at a time, at about 0.5 GB/s. One gzip file is still read by one task.
