# After an upgrade, Spark's changes still omitted nights

- **Found by** a reviewer (a model), from reading.
- **How it showed.** In a namespace of release 0.11.0 or earlier with a replaced night, `TABLE.changes` lacked the standing nights, without an error.
- **Cause.** [The earlier fix](changes-repeat-or-omit-nights.md) changed only new files. An old manifest names the snapshot that added it in
  each entry, and Spark skips the entries of another snapshot than the one that it reads.
- **Fix.** A leader looks into the oldest manifest. If that is of the old kind, all manifests and lists are copied in the new form. The snapshots keep
  their ids and tags, and one is added.
- **What lost.** Making the metadata again takes one line, but ends every pin and tag at the upgrade.
- **Test.** `NamespacesTest.servesTheNamespaceOfRelease0110WithItsSnapshots`, on files that the release wrote.
