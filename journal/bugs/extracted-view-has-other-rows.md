# An extracted view had other rows than in its database

- **Found by** an independent tester (a model).
- **How it showed.** In a database on Berlin's time, a scan of 1 February was extracted into January, and `04.01.27` became a day of 2004.
- **Cause.** Reckon set UTC and year-first dates for the spelling of values, and views, defaults and triggers compute with them. Without those lines, the driver still imposes the JVM's zone.
- **Fix.** The session [keeps the database's settings](../extract.md#the-settings-that-psql-would-have).
- **Cost.** A column that is declared as text is spelt in the database's zone and date style.
- **Test.** `OrdinaryClientTest.viewsAndDefaultsComputeInTheServersZoneAndStyle`, with and without TLS.
