# Large requests ended the leader, or were blamed on the majority

- **Found by** an independent tester (a model).
- **How it showed.** 250 submissions of 14 MiB at once ended the leader with OutOfMemoryError. One of well over 16 MiB gave exit 3 after 20 s.
- **Cause.** Nothing bounded the sum of the bodies. And the server closed on a client that was still sending, which took that for a coordinator that is away.
- **Fix.** Eight bodies over 256 KiB are read at a time, and eight such are worked on; the others wait, and get 503 if they cannot be read within 30 s. A pending request is known by its body's digest. The rest of a refused body is read and dropped before the answer.
- **Test.** `ApiServerTest.largeRequestsTakeTurnsAndSmallOnesPass` and `aRequestFarOverTheLimitGetsItsRefusal`

A first version joined the body's two parts with `SequenceInputStream`, which closes the request's stream, so that no large request got an answer. The test showed it.
