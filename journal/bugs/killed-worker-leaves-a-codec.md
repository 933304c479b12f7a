# Each killed worker left 800 KB in the temporary folder

- **Found by** a developer (a model), who saw over a thousand `zstd*.tmp` files on a machine that runs the fault tests.
- **Cause.** The compression library unpacks its native code into a file that it deletes at an orderly exit only. Commands and stopped nodes left nothing.
- **Fix.** `NativeCodecs` has it unpack into a folder of its own, loads both codecs, and deletes the folder at once.
- **What stays.** A killed node leaves its folder `reckon-input-*`, which is empty unless it was reading.
- **Test.** `CodecsTest.loadedCodecsLeaveNoFileForAKillToStrand`.
