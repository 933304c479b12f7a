# Reading a bucket: many files, many addresses and a slow tail

## The problem

0.15.0 admitted 20,000 files in 25 s and 200,000 in 221 s. A worker read 32 footers at once whatever its size, and one thread listed. The client used only the first address of a name,
and a 503 slowed only the request that got it.

## How it was measured

All figures are from `bench/store`: TLS, 30 ms a request and 80 MB/s a connection, with a total of 200 MB/s unless stated. One worker of four slots, three coordinators **and the store** shared four
virtual cores, on a machine whose load was 30 to 185. So trust bytes and counts first, then processor time, then wall times. Every run's tables had the same digest in both releases.
The nights have 40 million events (seed 5903) and 12 million (seed 77113). The 20,000 files are a tenth of the first night, cut into 200,000.

## Many files

| 20,000 files, seconds | 0.15.0 | Now |
|---|---|---|
| Admission, three pairs | 25.3, 32.5, 24.4 | 12.2, 13.1, 7.8 |
| Bytes of admission | 419 MB | 128 MB |
| Scan | 10.8, 14.9, 9.2 | 10.8, 12.6, 7.5 |
| Requests of the scan | 20,549 | 20,000 |

200,000 files were admitted in 53, 62 and 88 s, by three builds as the load changed. The four cores were full, and the store took a quarter of them. **The target of 20 s is not shown.**
The worker needed 0.23 to 0.43 ms a request. By arithmetic, eight cores of their own would survey in 6 to 11 s, and the leader adds 4 s before that and 9 s after it.

| Change | What it gains alone |
|---|---|
| Up to 64 footers at once for each core, and one connection for 16 files | The floor of 200,000 × 30 ms ÷ 32 = 188 s becomes 23 s on four cores, and 12 s on eight (arithmetic) |
| A survey reads a quarter more than the longest footer so far, in place of 64 KiB | The bytes above |
| Listing side by side | 200,000 keys in 4.1 to 8.5 s, with 305 requests. An earlier measurement of 0.15.0, on other cores, gave 16 s. |
| Pages are parsed by StAX, past the SDK's tree | The SDK had a fifth of the leader's samples. The listing took 8.5 s before and 4.5 s after, one run each. |
| Surveys on virtual threads, and a request's watcher sleeps until it could be late | Not told apart from the noise. The platform threads had taken about 33 s of processor time for 200,000 files. |
| A report of progress no longer sorts all files to count them | That was 55% of the scheduler thread's samples |

### The listing

Ranges that start after a key [once lost whole depots on MinIO](bugs/parallel-listing-loses-folders.md). As far as we understand it, the fault needs a start inside a folder. So `WideListing` cuts a listing into
prefixes, which need no start, and only the rest after them starts after a key, never inside a folder below its prefix. A test holds it against a real MinIO with such names, and another against 300 random sets of keys.
Listing each folder was rejected, since a night may have a folder for each file. It is done only where a whole page lies in one folder.

### Not built

- **Surveying while listing.** It could save at most the listing's 4 s of 53, and stored facts need the listing first.
- **Fetching a footer once.** The scan of a file is seldom on the worker that surveyed it: one time in 16 with 16 workers. Passing footers through the leader would add 260 MB to a plan of 86,400 files (arithmetic).
  Instead a file of up to 512 KiB is fetched whole, and a short footer takes 16 KiB in place of 64.

## The client

`HttpURLConnection` cannot choose an address and keep the name for TLS. The SDK's Apache client takes a resolver, but would try a dead address again for each new connection. So `Host` keeps its own connections, on
Apache's httpcore, which the archive already had. It is tested on loopback addresses only. Behind a proxy the JDK's client stays.

### Late and throttled requests

| 5% get a 503, and 1% are a second late | 0.15.0, calm | With faults | Now, calm | With faults |
|---|---|---|---|---|
| 900 files, three runs of one cluster | 20.4, 15.9, 14.7 | 21.0, 17.6, 16.5 | 21.2, 14.6, 14.7 | 18.2, 13.8, 14.0 |
| Their scans | 11.6, 11.8, 11.4 | 11.9, 12.5, 11.9 | 10.8, 10.4, 10.3 | 10.3, 10.3, 10.5 |
| 20,000 files, one run | 36.9 | 64.7 | 24.1 | 28.8 |
| Its scan | 10.8 | 28.8 | 10.8 | 16.2 |

Both releases had the option that compiles the cipher early. The load fell between the last two columns, which flatters the faults. The target of 1.3 times is met for whole runs. A scan of tiny files
alone takes 1.5 times as long, since it takes them in order and opens only 42 ahead.

A read is now repeated if its first byte is three times as late as usual, and at least 120 ms. The copy that answers first ends the others, so the bytes come once.

**A wrong guess.** The first version allowed 16 repeats in place of 2, and still judged a body by the usual time of a whole request. On a full link every large block then looked late: 2,203 MB were sent for 2,019.
0.15.0 sends 2,240 MB there. Judging each mebibyte brought it to about 2,000, and that is the whole gain of those scans.

Halving the requests at each 503 would collapse under rare random ones. `Throttle` takes one request off for a refusal and adds one for eight answers, so it bites only above one refusal in nine.
Its test found two mistakes of ours: the limit was lifted whenever a burst drained, and refusals outside the prefix took it to the floor. It has not been run against the store's `REQUESTS_PER_S`.

### The size of requests

Blocks grew from 8 to 16 MiB, and the last part's size is computed and not asked. A Parquet file of 20 MB in three parts then costs about six requests: two for its footer, two for parts and two for rows.
At 5,500 requests a second, one prefix gives about 16 GB/s of such files (arithmetic). The sizes of parts are asked beside the scan. Neither change was timed alone.

## The rooflines

12 million events. The roofline is the needed bytes at 200 MB/s. These are later runs, of the last pair.

| | Needed | Roofline | Scan in 0.15.0 | Scan now | Worker's processor time, then and now |
|---|---|---|---|---|---|
| Narrow Parquet | 537 MB | 2.69 s | 3.17 | 2.86 | 9.8, 5.7 |
| Wide Parquet, 2.0 GB | 537 MB | 2.69 s | 3.33 | 2.87 | 7.6, 6.1 |
| gzip CSV | 695 MB | 3.48 s | 5.35, 4.98 | 5.28, 5.48 | 18.4 and 15.4, 13.6 and 12.8 |

Earlier runs under more load gave 3.45 and 3.67 s for 0.15.0, and 3.09 to 3.21 s now. Parquet is within 7% of the link, and the rest is about two round trips and the last block's decoding.
CSV is 1.5 times its roofline, and **no faster than it was**. Its processor time with the store's comes to about the same as the link's time on four shared cores. Each file is one task, and the largest is 44 MB.
We did not separate these. Admission comes on top: 1.2 to 2.1 s, and 119 MB of samples for Parquet, where it was 211 to 227.

**A slot does not fetch its next task's bytes.** With four slots the link is already 94 to 98% full. The leader queues one task a worker, so with eight slots that task is known for an eighth of a task's time, which is too
short to hide two round trips. It would take a deeper queue, or fewer tasks for input in a bucket. A small night on a fast link would gain.

## Inflating

We found no streaming inflater on Maven Central that is faster than zlib, in a search that was not exhaustive. aircompressor, which we already use, ships libdeflate, which takes only whole buffers.

| 863 MB of text | Processor seconds |
|---|---|
| The JDK's zlib | 2.9 to 3.8 |
| libdeflate, with new memory for each file | 2.7 to 2.8 |
| **libdeflate, with buffers that are used again** | 1.3 to 1.7 |

aircompressor's own binding marks the call as critical, so a collection would wait for it, and does not tell where a member ends. We bind the library ourselves, through a class of its that is not meant for that.
A file that does not fit, or is anything but one sound member, goes to the streaming reader. A file must now arrive whole before its first row is read.

**What went wrong.** The first version passed its tests and never ran in a worker, which had already removed the folder into which the library is unpacked. Only the night showed it, by being slower than 0.15.0.
That also led to a loss of 0.16.0: its doubt about `1.250` sent every timestamp with milliseconds through the slow grammar, which had a quarter of the tasks' samples in Java. With both mended, the tasks took 8.2 s in place of 19,
under less load. 0.15.0 took 11.2 s then.

## The requests in 0.17.0

On Linux, input that is larger than a machine's available memory is read past the page cache, so it evicts nothing.

On S3, only the needed columns of a Parquet file are fetched. Nested columns and unusual types go through a local copy in the temporary folder.
A scan reads ahead by up to a sixteenth of the heap, so a worker with under 3 GB may not fill a fast link.

| Step | Requests |
|---|---|
| Listing | About one for each 1,000 files, up to 32 at once |
| Admitting a Parquet file | One for its footer, unless an earlier run or `prepare` has seen this version. A worker sends up to 64 at once for each core, and a quicker worker takes more files. |
| Scanning a file of up to 512 KiB | One |
| Scanning a larger Parquet file | One for its footer, one for each stretch of needed columns of up to 16 MiB, and one for each part of its upload but the last |

A gzip file is one task. It is inflated about twice as fast if it has one member, and fits with its text into the twelfth of the heap's size that a worker's scans share for this.
