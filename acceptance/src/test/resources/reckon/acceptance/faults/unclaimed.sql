-- It leaves out what any standing run has claimed.
CREATE VIEW due AS FROM read_csv('depots/*.csv') ANTI JOIN claimed('billed_shipments') USING (shipment);
