# Several large pipelines at once ended the leader

- **Found by** a developer (a model), from reading, and then shown on real processes.
- **How it showed.** Five pipelines came at once, each with four cubes of ten columns and 100 sums. The leader's process ended, and all five clients got exit 3.
- **Cause.** The leader took each result of binding as one array and then decoded it whole. That takes about ten times its bytes, and [the budget of planning](planning-without-a-limit.md) looked only afterwards.
- **Fix.** `IncomingWord` decodes from the pipe and passes a checkpoint every 256 bytes, so the same budget refuses the request by name. The array is gone.
- **What lost, on paper.** One large result at a time would spare those that fit alone. But its turn would have to last until its planning ends, and a sound night could wait minutes behind it.
- **Cost.** Pipelines that fill the heap only together may all be refused, and must then be submitted one at a time.
- **Test.** `LargePlansTest.soAreSeveralThatFillItAsTheyArriveFromBinding`
