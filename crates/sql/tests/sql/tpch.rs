//! TPC-H queries against PostgreSQL. `TPCH_SCALE_FACTOR=1` runs them at full size.

use tallyhouse_testkit::{Postgres, ReferenceDatabase, SqlSystem, User, compare_outputs};
use tpchgen::generators::{LineItemGenerator, PartGenerator};

const BATCH_ROWS: usize = 5000;

const DEFINITIONS: [&str; 2] = [
    "CREATE TABLE lineitem (l_partkey INTEGER NOT NULL, l_quantity DECIMAL(15,2) NOT NULL, l_extendedprice DECIMAL(15,2) NOT NULL, \
     l_discount DECIMAL(15,2) NOT NULL, l_tax DECIMAL(15,2) NOT NULL, l_returnflag VARCHAR NOT NULL, l_linestatus VARCHAR NOT NULL, \
     l_shipdate DATE NOT NULL, l_shipinstruct VARCHAR NOT NULL, l_shipmode VARCHAR NOT NULL) WITH (time_column = 'l_shipdate', \
     dimensions = 'l_returnflag, l_linestatus, l_shipinstruct, l_shipmode', measures = 'l_quantity, l_extendedprice, l_discount, l_tax')",
    "CREATE TABLE part (p_partkey INTEGER NOT NULL, p_brand VARCHAR NOT NULL, p_type VARCHAR NOT NULL, p_size INTEGER NOT NULL, \
     p_container VARCHAR NOT NULL) WITH (dimensions = 'p_brand, p_type, p_container')",
];

/// Returns Q1, Q6, Q14 and Q19, each with the number of keys that its plan on `lineitem` may have.
fn list_queries() -> [(String, usize); 4] {
    let revenue = "l_extendedprice * (1 - l_discount)";
    let format_branch = |(brand, containers, quantity, size): (u32, &str, u32, u32)| {
        format!(
            "(p_partkey = l_partkey AND p_brand = 'Brand#{brand}' AND p_container IN ({containers}) AND l_quantity >= {quantity} \
             AND l_quantity <= {quantity} + 10 AND p_size BETWEEN 1 AND {size} AND l_shipmode IN ('AIR', 'AIR REG') AND l_shipinstruct = 'DELIVER IN PERSON')"
        )
    };
    let branches = [
        (12, "'SM CASE', 'SM BOX', 'SM PACK', 'SM PKG'", 1, 5),
        (23, "'MED BAG', 'MED BOX', 'MED PKG', 'MED PACK'", 10, 10),
        (34, "'LG CASE', 'LG BOX', 'LG PACK', 'LG PKG'", 20, 15),
    ];
    let q1 = format!(
        "SELECT l_returnflag, l_linestatus, sum(l_quantity), sum(l_extendedprice), sum({revenue}), sum({revenue} * (1 + l_tax)), avg(l_quantity), \
         avg(l_extendedprice), avg(l_discount), count(*) FROM lineitem WHERE l_shipdate <= DATE '1998-12-01' - INTERVAL '90' DAY GROUP BY 1, 2 ORDER BY 1, 2"
    );
    let q6 = "SELECT sum(l_extendedprice * l_discount) FROM lineitem WHERE l_shipdate >= DATE '1994-01-01' AND l_shipdate < DATE '1994-01-01' + \
              INTERVAL '1' YEAR AND l_discount BETWEEN 0.06 - 0.01 AND 0.06 + 0.01 AND l_quantity < 24";
    let q14 = format!(
        "SELECT 100.00 * sum(CASE WHEN p_type LIKE 'PROMO%' THEN {revenue} ELSE 0 END) / sum({revenue}) FROM lineitem, part \
         WHERE l_partkey = p_partkey AND l_shipdate >= DATE '1995-09-01' AND l_shipdate < DATE '1995-09-01' + INTERVAL '1' MONTH"
    );
    let q19 = format!(
        "SELECT sum({revenue}) FROM lineitem, part WHERE {}",
        branches.map(format_branch).join(" OR ")
    );
    [(q1, 2), (q6.into(), 0), (q14, 0), (q19, 0)]
}

#[test]
fn tpch_queries_match_postgresql_without_extra_keys() {
    let scale_factor =
        std::env::var("TPCH_SCALE_FACTOR").map_or(0.01, |text| text.parse().unwrap());
    let (mut database, mut oracle) = (ReferenceDatabase::default(), Postgres::start().unwrap());
    let mut run_on_both = |sql: &str| {
        database.executed_plans.lock().clear();
        let (actual, expected) = (
            database.run_statement(User::Owner, sql).unwrap(),
            oracle.run_statement(User::Owner, sql).unwrap(),
        );
        assert_eq!(compare_outputs(&actual, &expected), Ok(()));
        (actual, database.executed_plans.lock().pop())
    };
    DEFINITIONS.iter().for_each(|sql| drop(run_on_both(sql)));
    let mut items = LineItemGenerator::new(scale_factor, 1, 1)
        .iter()
        .map(|item| {
            format!(
                "({}, {}, {}, {}, {}, '{}', '{}', '{}', '{}', '{}')",
                item.l_partkey,
                item.l_quantity,
                item.l_extendedprice,
                item.l_discount,
                item.l_tax,
                item.l_returnflag,
                item.l_linestatus,
                item.l_shipdate,
                item.l_shipinstruct,
                item.l_shipmode
            )
        });
    let mut parts = PartGenerator::new(scale_factor, 1, 1).iter().map(|part| {
        format!(
            "({}, '{}', '{}', {}, '{}')",
            part.p_partkey, part.p_brand, part.p_type, part.p_size, part.p_container
        )
    });
    for (table, rows) in [
        ("lineitem", &mut items as &mut dyn Iterator<Item = String>),
        ("part", &mut parts),
    ] {
        while let batch = Vec::from_iter(rows.take(BATCH_ROWS))
            && !batch.is_empty()
        {
            run_on_both(&format!("INSERT INTO {table} VALUES {}", batch.join(", ")));
        }
    }
    for (sql, key_count) in list_queries() {
        let (output, plan) = run_on_both(&sql);
        let plan = plan.unwrap();
        println!(
            "{}: {} plan bytes",
            output.rows[0].last().unwrap(),
            tallyhouse_primitives::codec::encode(&plan).len()
        );
        assert!(output.rows[0].iter().all(|value| !value.is_null()), "{sql}");
        assert_eq!(plan.group_keys.len(), key_count, "{sql}");
    }
}
