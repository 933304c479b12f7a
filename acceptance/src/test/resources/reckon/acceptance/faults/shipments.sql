-- It bills all that it is given, and reads no variable, so only the rows tell one night from another.
CREATE VIEW due AS FROM read_csv('depots/*.csv');
