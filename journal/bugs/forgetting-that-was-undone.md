# Claims that were forgotten and adopted again raised no doubt

- **Found by** an independent tester (a model).
- **How it showed.** Night 2 ran while night 1's claims were forgotten, and those were adopted again afterwards. After a restore, night 2 was rebuilt with other keys and exit 0, so one shipment was never billed.
- **Cause.** `Indexes.amendedBefore` looked only at the present entries, in which night 1 had its own count again.
- **Fix.** Any earlier forgetting raises the doubt, unless it provably came after the night. It did if it, or an amendment before it, names that night or a later one.
  The refusal also advises forgetting the claims that the night ran without, which makes the rebuild exact.
- **Test.** `IndexUpkeepTest.claimsThatWereForgottenAndAdoptedAgainMayHaveBeenMissingMeanwhile`
- **Cost.** A forgetting that was undone long before the night asks for `--unverified` too, if the night's tables are gone.
