# A slow upload had a prepared batch read again

- **Found by** a developer (a model), in the requests of a benchmark.
- **How it showed.** On a link of 25 MB/s with 135 requests under way, a bundle's upload took over 40 s. Four batches were read twice: 5,021 MB moved, where 4,016 were needed.
- **Cause.** A worker gave signs of progress only between the batches of its scan. The leader took the slot for lost, and dealt its files again.
- **Fix.** `SignsOfWork` gives them from a timer, until one step has taken five minutes.
- **Cost.** A step that hangs on a live worker is given up after nearly six minutes, in place of 40 s.
- **Test.** `SignsOfWorkTest`. The benchmark was not repeated at that rate.
