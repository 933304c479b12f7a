# Two adoptions at once missed the keys that both nights had billed

- **Found by** a developer (a model), while writing a test of adoptions side by side.
- **How it showed.** Both got their claims, and neither warned of the old second bill.
- **Cause.** Each was compared with the claims that stood at its start.
- **Fix.** An adoption is built once more if another run has got claims meanwhile. Of any two, the one that ends later sees the other.
- **Test.** `IndexUpkeepTest.twoAdoptionsIntoOneIndexAtOnceBothCountAndFindTheirCommonKeys`
