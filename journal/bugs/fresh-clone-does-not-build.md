# `bin/reckon` could not build a fresh clone

**Found by** two independent testers (models), between 0.5.0 and 0.6.0. No release had it.

**How it showed.** `bin/reckon --version` failed with "reckon-storage:jar:tests not found". Every checkout that had run its tests was fine.

**Cause.** The module `node` had gained a dependency on the test classes of `storage`, and the launcher builds without any tests.

**Fix.** `node/pom.xml` asks for them only when tests are built.

**Test.** `.ci/run` ends by building a copy of the tracked files with the launcher.
