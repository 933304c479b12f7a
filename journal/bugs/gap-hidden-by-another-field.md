# A gap was hidden by another element's count

**Found by** an independent tester (a model).

**How it showed.** Invoices were gathered with `list`, unnested and filtered. Invoice 2 was dropped, invoice 3 had 2 parcels, and the night was published.

**Cause.** An unchanged list shows each of its numbers, so it is judged by its digits alone. Its elements inherited that trust, though a filter can part them.

**Fix.** An element is judged by its shadow, like any other computed value.

**What failed.** That alone called `unnest(list(DISTINCT 'R' || n))` a gap, since the shadows were sorted by their own text. Such a list now gathers each value together with its shadow.

**Test.** Four rows of `ShownNumbersTest.anotherValueInItsPlaceIsAGap`, and six of `ordinaryFormsKeepTheNumber`.
