CREATE MATERIALIZED VIEW port_days AS
  SELECT port, date_trunc('day', arrived_at) AS day,
         count(*) AS row_count, count(dwell_minutes) AS dwell_count, sum(dwell_minutes) AS dwell_sum
  FROM shipments GROUP BY 1, 2;

CREATE MATERIALIZED VIEW port_firm_days AS
  SELECT port, firm, date_trunc('day', arrived_at) AS day,
         count(*) AS row_count, count(*) FILTER (WHERE delay_minutes < 60) AS on_time_count,
         count(dwell_minutes) AS dwell_count, sum(dwell_minutes) AS dwell_sum
  FROM shipments GROUP BY 1, 2, 3;

CREATE MATERIALIZED VIEW lane_days AS
  SELECT port, origin_port, date_trunc('day', arrived_at) AS day,
         count(*) AS row_count, sum(freight_usd) AS freight_sum
  FROM shipments GROUP BY 1, 2, 3;

CREATE MATERIALIZED VIEW container_days AS
  SELECT container_type, customs_hold, port, date_trunc('day', arrived_at) AS day,
         count(*) AS row_count, count(dwell_minutes) AS dwell_count, sum(dwell_minutes) AS dwell_sum
  FROM shipments GROUP BY 1, 2, 3, 4;
