# A long request hung at a paused coordinator

**Found by** an independent tester (a model).

**How it showed.** `run` with 40,000 expected files and `--deadline 60s` had not ended after 90 s, with one follower paused.

**Cause.** `HttpURLConnection` has no time-out for writing, and the body did not fit the sockets' buffers.

**Fix.** A long body is sent on a thread of its own. Meanwhile the client asks that coordinator a short question after each time-out, and
goes to the next one if it gets no answer, or after a minute.

**Test.** `SilentCoordinatorTest`

A limit on the whole request would fail slow links. Closing the connection from another thread was rejected, since TLS waits for the writer.
The body is still sent again with each poll.
