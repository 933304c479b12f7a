# A flipped bit changed rows on a scratch disk without hard links

- **How it showed:** with `link()` made to fail, flips in the heads of DuckDB's spilled blocks were published as changed texts.
- **Cause:** `SpilledBlocks` checks each head through a second link. It took a failed link for a block that DuckDB had just deleted, so the check was off without a word.
- **Fix:** a worker makes one link in its scratch as it starts, and stops if it cannot.
- **Not done:** switching DuckDB's spilling off on such a disk, since large groups would fail. A block that lives under 0.2 s stays unchecked. It comes back from the page cache, so a flip there is a fault of memory, which nothing in Reckon guards.
