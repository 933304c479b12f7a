# A day was adopted from another night's input

- **Found by** an independent tester (a model).
- **How it showed.** `index adopt --run monday` passed with Tuesday's `--input` and `--set`, and Monday could be billed again.
- **Cause.** An index of constant keys was recorded before the input was compared, and a variable that the run had not recorded passed in
  silence.
- **Fix.** The input is compared for every index. With an unrecorded variable the tables are compared too, and a warning names it.
- **Test.** `AdoptedNightsTest.aDayIsNotAdoptedFromAnotherNightsInput`
