# A locale that is not installed garbled variables and keys

- **Found by** an independent tester (a model).
- **How it showed.** Under `LANG=en_US.UTF-8` in a container, `--set held=Müller` selected no row, and the run was published.
- **Cause.** The launcher trusted any locale whose name had UTF-8 in it. The JVM falls back to ASCII for a missing one, and puts U+FFFD for each other byte.
- **Fix.** The launcher always sets `LC_ALL=C.UTF-8`. An argument that still has U+FFFD, as from a Latin-1 script, is refused.
- **Test.** `CommandsTest.argumentsAreUtf8UnderALocaleThatIsNotInstalledAndOtherBytesAreRefused`

A key that an earlier release garbled in this way can now be named only over the API.
