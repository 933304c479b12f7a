# The stricter check of keys refused the repeat of a published night

- **Found by** an independent tester (a model). No release had it for these keys.
- **How it showed.** 0.14.0 published a night with the key `shipment || current_time`. After the upgrade, its repeat exited with 3 for ever.
- **Cause.** A repeat is bound to learn its files, and met [the check](clock-key-between-the-instants.md) that is meant for a new night.
- **Fix.** The check is left out if the key has a committed run, since such a request can bill nothing new.
- **Test.** `IndexTest.theRepeatOfACommittedRunIsNotRefusedForItsKey`
- **Cost.** None.
