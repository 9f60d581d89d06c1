//! A freight table that is shared under an aggregate grant.

use tallyhouse_testkit::{SqlSystem, User};

const PORT_COUNT: usize = 800;

/// Creates `shipments`, with `row_count` rows over two years, and `ports`.
pub fn create_freight_tables(system: &mut dyn SqlSystem, row_count: usize, min_group_size: u32) {
    let format_port = |index| {
        format!(
            "('P{index}', 'Port {index}', 'C{}', 'R{}')",
            index % 90,
            index % 6
        )
    };
    let format_shipment = |row: usize| {
        let or_null = |period: usize, value: String| {
            if row.is_multiple_of(period) {
                "NULL".into()
            } else {
                value
            }
        };
        let port = if row.is_multiple_of(3) {
            0
        } else {
            row / 3 % PORT_COUNT
        };
        format!(
            "({row}, 'BOX{row}', 'F{}', 'P{}', 'P{port}', 'T{}', {}, {}, TIMESTAMP '2025-01-01' + INTERVAL '{} minutes', {}, {}, {}, {}.25)",
            row % 7,
            row % 5,
            row % 8,
            or_null(50, format!("'K{}'", row % 97)),
            row.is_multiple_of(25),
            row * 7919 % (730 * 1440),
            or_null(31, (row * 37 % 9000).to_string()),
            (row * 13 % 400) as i64 - 200,
            row * 101 % 32_000,
            (row * 17 % 5000) as i64 - 20
        )
    };
    let statements = [
        "CREATE TABLE shipments (shipment_id BIGINT NOT NULL, container_id VARCHAR, firm VARCHAR NOT NULL, origin_port VARCHAR, \
         port VARCHAR, container_type VARCHAR, commodity VARCHAR, customs_hold BOOLEAN, arrived_at TIMESTAMP, dwell_minutes INTEGER, \
         delay_minutes INTEGER, weight_kg INTEGER NOT NULL, freight_usd DECIMAL(12,2)) WITH (identifiers = 'shipment_id, container_id', \
         dimensions = 'firm, origin_port, port, container_type, commodity, customs_hold', time_column = 'arrived_at', \
         measures = 'dwell_minutes, delay_minutes, weight_kg, freight_usd')".into(),
        "CREATE TABLE ports (code VARCHAR, name VARCHAR, country VARCHAR, region VARCHAR)".into(),
        format!("INSERT INTO ports VALUES {}", Vec::from_iter((0..PORT_COUNT).map(format_port)).join(", ")),
        format!("INSERT INTO shipments VALUES {}", Vec::from_iter((0..row_count).map(format_shipment)).join(", ")),
        "GRANT SELECT ON ports TO PUBLIC".into(),
        format!(
            "GRANT AGGREGATE ON shipments TO PUBLIC WITH (exact = true, min_group_size = {min_group_size}, distinct_counts = true, percentiles = true, \
             min_max = true, measure_thresholds = true, dimension_sets = 'firm, origin_port, port, container_type, commodity, customs_hold')"
        ),
    ];
    for sql in statements {
        system.run_statement(User::Owner, &sql).unwrap();
    }
}

/// One query of each shape in the freight workload.
pub const FREIGHT_QUERIES: [&str; 12] = [
    "SELECT port, avg(dwell_minutes) FROM shipments WHERE arrived_at >= '2025-02-01' GROUP BY 1 ORDER BY 2 DESC, 1",
    "SELECT date_trunc('day', arrived_at)::date AS day, count(*), avg(weight_kg) FROM shipments WHERE port = 'P0' AND arrived_at >= DATE '2026-12-31' - 90 GROUP BY 1 ORDER BY 1",
    "SELECT firm, avg(CASE WHEN delay_minutes <= 0 THEN 1 ELSE 0 END) FROM shipments WHERE port = 'P0' GROUP BY 1 ORDER BY 1",
    "SELECT firm, (count(*) FILTER (WHERE delay_minutes < 60))::numeric / count(*) FROM shipments WHERE port = 'P0' GROUP BY 1 ORDER BY 1",
    "SELECT date_trunc('month', arrived_at), avg(freight_usd) FROM shipments WHERE origin_port = 'P1' AND port = 'P0' GROUP BY 1 ORDER BY 1",
    "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY dwell_minutes), percentile_disc(0.9) WITHIN GROUP (ORDER BY dwell_minutes) FROM shipments WHERE port = 'P0'",
    "SELECT port, avg(weight_kg) FROM shipments WHERE container_type IN ('T1', 'T2') AND NOT customs_hold AND arrived_at >= '2025-03-05' AND arrived_at < '2026-04-09' GROUP BY 1 ORDER BY 1",
    "SELECT port, avg(weight_kg) FROM shipments GROUP BY 1 HAVING count(DISTINCT firm) >= 5 ORDER BY 1",
    "SELECT country, avg(dwell_minutes) FROM shipments JOIN ports ON ports.code = port WHERE arrived_at >= '2025-02-01' GROUP BY 1 ORDER BY 1",
    "SELECT commodity, customs_hold, min(freight_usd), max(weight_kg), stddev(delay_minutes) FROM shipments WHERE weight_kg >= 1000 AND firm <> 'F1' GROUP BY 1, 2 ORDER BY 1, 2",
    "SELECT container_type, sum(freight_usd) FILTER (WHERE dwell_minutes > 1440), sum(customs_hold::int) FROM shipments WHERE port LIKE 'P%0' GROUP BY 1 HAVING count(*) > 100 AND container_type = 'T0'",
    "SELECT date_trunc('month', arrived_at AT TIME ZONE 'UTC'), count(*) FROM shipments WHERE port IN (SELECT code FROM ports WHERE region = 'R0') GROUP BY 1 ORDER BY 1",
];
