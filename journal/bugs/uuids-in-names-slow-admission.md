# Names with a UUID made admission several times as slow

- **Found by** an independent tester (a model).
- **How it showed:** With 86,400 files named as Spark names them, the leader spent some 20 s on one thread, whether or not the night was prepared.
- **Cause:** The search for copies asks whether a name is another one with more words in one place. It joined each name anew without every run of its words, and a UUID has about twenty. That made some 250 strings a file.
- **Fix:** A name's words are hashed as a polynomial, so its hash without any run of words takes one multiplication (`Words`). A sieve of bits turns nearly all of those away, and the words themselves are compared only where hashes are equal. It finds the same pairs.
- **Cost:** None. The work still grows with the square of a name's words, and a cancellation still waits for it.
- **Tests:** `LongNamesTest` counts the allocated bytes. `CopyNamesTest` compares the pairs with those of a plain search.
