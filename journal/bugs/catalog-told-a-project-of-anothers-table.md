# `iceberg_scan` told a project of another's table

**Found by** an independent tester (a model).

**How it showed.** A project's token scanned `beta.secret` in a catalog, and was refused with the address of that table's metadata. A name that did not exist got the catalog's 404.

**Cause.** The catalog is asked with the coordinators' token, and its answer went into the refusal.

**Fix.** A table outside the run's input gets the same refusal as one that does not exist, before its restrictions are looked at.

**Cost.** Whoever gives a wrong `--input` must look up the table's place in the catalog. Any other answer of the catalog, such as a 403, is still quoted.

**Test.** `RemoteCatalogTest`.
