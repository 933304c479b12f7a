# An adoption from the wrong table

An author put a new index on `received`, adopted Monday as the refusal advised, and then moved the index to `billed`. Monday's claims were still those of `received`, so a
shipment that had been on hold was left out for good.

Claims now name the table that the index was on. `MovedIndexes` refuses a pipeline whose index is on another one, and prints the adoption to repeat.

Asking at every difference would refuse each later renaming of a table, for nights that may be retired by then. So an adoption is settled once a run has published the index on its table.
Pipelines may also share an index, each with its own table, so only runs that have one of the pipeline's tables are asked for. Adoptions of earlier releases name no table, and are taken as they are.
