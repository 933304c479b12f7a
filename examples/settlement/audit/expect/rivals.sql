-- Hard night, on every shard: an event of any type can displace one of the same shipment and leg in step [1].
CREATE OR REPLACE VIEW events_out AS
FROM money_events
UNION ALL BY NAME
SELECT shipment_id, leg, revision, received_at, event_id
FROM input_events e SEMI JOIN legs l ON l.leg IS NOT DISTINCT FROM e.leg
WHERE is_money(event_type) IS NOT TRUE;
