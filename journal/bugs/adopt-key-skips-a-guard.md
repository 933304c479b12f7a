# A key that began with `adopt-` switched a guard off

- **Found by** an independent tester (a model).
- **How it showed.** Read in the code: such a run could leave a listed file or a mount unread.
- **Cause.** Planning told an adoption's run by its key.
- **Fix.** The leader tells planning so, for the runs that it has submitted itself.
- **Test.** `AdoptedNightsTest.aKeyLikeAnAdoptionsMustReadWhatIsListed`
