# A machine that was away for seconds failed a queued night

- **Found by** an independent tester (a model).
- **How it showed.** With input on workers' disks, a night that reads `published/` had its turn while one machine was paused for 4 s. It failed with "expected 2 input files, but found 1". The promise is 15 s.
- **Cause.** Such a night is planned again at its turn, over the machines that are up at that instant, and a mistake in the input counted as lasting.
- **Fix.** With input on workers' disks any failure of that planning is tried again for 15 s, since a missing machine can show as a wrong count, an empty glob or a missing column. The error names the file and its machines.
- **Cost.** A night that is rightly refused at its turn hears so 15 s later.
- **Test.** `AdmissionTest.aNightThatIsPlannedAgainWaitsForAMachineWithItsFiles`
