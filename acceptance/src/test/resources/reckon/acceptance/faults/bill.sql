CREATE TABLE billed AS SELECT shipment, customer, kilos * rate AS cents FROM due, read_csv('rates.csv');
