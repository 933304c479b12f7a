# A named token on a local cluster read all of its user's files

- **Found by** a reviewer (a model), and it was a known issue.
- **How it showed.** A submitter's or an analyst's token mounted the home folder of the user who ran `cluster start`.
- **Cause.** The nodes of a local cluster have `/` and every bucket as their roots, which suits their owner. Nothing told the owner from a guest.
- **Fix.** `cluster start --input-root` names the places for guests, in `input-roots.json` among the credentials. Every start writes an empty list if there is none. `GuestRoots` holds analysts and submitters to that list, which it reads at each request. A project's token has the project's roots as before. An operator's token is not held, since it can give any root to a project.
- **What lost, on paper.** Giving the nodes themselves no roots would refuse every first run. Refusing to create tokens would leave those of earlier releases open.
- **Cost.** Such tokens read no input after the upgrade until the roots are given.
- **Tests.** `RolesTest.onALocalClusterAGuestReadsOnlyThePlacesThatWereShared` replaces the expected failure in `AccessLimitsTest`. That one used the owner's token, which still reads whatever its user can.
