-- Hard night, on the leader: the legs on which money is made anywhere.
CREATE VIEW legs_out AS SELECT DISTINCT leg FROM own_legs;
