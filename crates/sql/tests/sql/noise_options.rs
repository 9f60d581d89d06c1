//! The options of row noise in `CREATE TABLE` and `ALTER TABLE`.

use tallyhouse_schema::{ColumnChange, NoiseMode, NoiseRatio, RowNoise, TableSchema};
use tallyhouse_sql::{Datum, SqlError, Statement, format_noise_options, parse_statement};
use tallyhouse_testkit::{ReferenceDatabase, SqlSystem, User};

fn create_schema(options: &str) -> Result<TableSchema, SqlError> {
    let sql = format!(
        "CREATE TABLE t (id BIGINT NOT NULL, firm INT, port INT, delay INT, \"Fee\" DECIMAL(9,2) CHECK (\"Fee\" >= 0), source VARCHAR) \
         WITH (dimensions = 'port, firm', measures = 'delay, Fee', writer_column = 'source', {options})"
    );
    match parse_statement(&sql)? {
        Statement::CreateTable { schema, .. } => Ok(schema),
        other => panic!("{other:?}"),
    }
}

fn list_perturbations(schema: &TableSchema) -> Vec<String> {
    let names = schema
        .iter_perturbations()
        .map(|(index, x)| format!("{} {}", schema.columns()[usize::from(index)].name, x.floor));
    names.collect()
}

#[test]
fn options_set_the_table_and_each_measure() {
    let schema = create_schema("mutable = false").unwrap();
    let defaults = RowNoise {
        ratio: NoiseRatio::Four,
        unlimited_dimension: Some(2),
        ..RowNoise::default()
    };
    assert_eq!(schema.row_noise(), Some(&defaults));
    assert_eq!(
        list_perturbations(&schema),
        ["perturbed(delay) 2", "perturbed(Fee) 2"]
    );
    assert_eq!(schema.find_seed_column(), None);

    let schema = create_schema(
        "mutable = true, noise_ratio = 8, noise_floor = '\"Fee\" = 1.5', unlimited_dimension = 'firm', unique_identifier = 'id', \
         noise_thresholds = 'delay < 60, DELAY <= 59, delay > -5, \"Fee\" >= 0.01'",
    ).unwrap();
    let expected = RowNoise {
        ratio: NoiseRatio::Eight,
        unlimited_dimension: Some(1),
        unique_identifier: Some(0),
        migrated_column_count: 0,
    };
    assert_eq!(schema.row_noise(), Some(&expected));
    assert_eq!(
        list_perturbations(&schema),
        [
            "perturbed(delay) 2",
            "perturbed(delay < -4) 2",
            "perturbed(delay < 60) 2",
            "perturbed(Fee) 150",
            "perturbed(Fee < 0.01) 150"
        ]
    );
    assert!(schema.find_seed_column().is_some());
    let options = format_noise_options(&schema).unwrap();
    assert_eq!(
        create_schema(&format!("mutable = true, {options}")).unwrap(),
        schema
    );

    let schema = create_schema("noise_floor = 10").unwrap();
    assert_eq!(
        list_perturbations(&schema),
        ["perturbed(delay) 10", "perturbed(Fee) 1000"]
    );
    let schema = create_schema("noise = false").unwrap();
    assert_eq!(
        (schema.noise_mode(), schema.columns().len()),
        (NoiseMode::Disabled, 6)
    );
}

#[test]
fn an_invalid_option_names_its_cause() {
    let many_thresholds = Vec::from_iter((0..9).map(|x| format!("delay < {x}"))).join(",");
    for (options, cause) in [
        (
            "noise = false, noise_ratio = 2",
            "noise_ratio cannot be combined",
        ),
        ("noise_ratio = 3", "expected 2, 4 or 8"),
        ("noise_floor = 0", "expected a positive number"),
        ("noise_floor = 0.5", "of the type INTEGER"),
        ("noise_floor = 1e35", "1 to 10^36"),
        ("noise_floor = '5, delay = 6'", "two values"),
        ("noise_floor = 'port = 6'", "not one of the measures"),
        (
            "noise_thresholds = 'delay = 6'",
            "expected a measure, then <",
        ),
        (
            "noise_thresholds = '6 > delay'",
            "expected a measure, then <",
        ),
        (
            "noise_thresholds = 'delay < 6.5'",
            "number of the measure's type",
        ),
        (
            "noise_thresholds = 'delay <'",
            "for the option noise_thresholds",
        ),
        ("noise_thresholds = '\"Fee\" < 0'", "same result for all"),
        (
            &format!("noise_thresholds = '{many_thresholds}'"),
            "at most 8",
        ),
        ("unlimited_dimension = 'delay'", "not a dimension"),
        ("unlimited_dimension = 'port, firm'", "exactly one column"),
        ("unique_identifier = 'delay'", "expected a NOT NULL column"),
    ] {
        let message = create_schema(options).unwrap_err().to_string();
        assert!(message.contains(cause), "{options}: {message}");
    }
}

#[test]
fn an_added_measure_takes_noise_options_only_in_a_table_with_noise() {
    let add_column = |table_options: &str, options: &str| {
        let sql = format!("ALTER TABLE t ADD COLUMN z INT WITH ({options})");
        let Statement::AlterColumns { changes, .. } = parse_statement(&sql)? else {
            panic!("{sql}");
        };
        let schema = create_schema(table_options)?;
        let change = changes.resolve_changes(&schema)?.remove(0);
        Ok::<_, SqlError>(list_perturbations(&schema.apply_change(&change).unwrap()))
    };
    let options = "measures = 'z', noise_floor = 5, noise_thresholds = 'z > 1'";
    assert_eq!(
        add_column("noise = true", options).unwrap()[2..],
        ["perturbed(z) 5", "perturbed(z < 2) 5"]
    );
    assert_eq!(
        add_column("noise = true", "measures = 'z'").unwrap()[2..],
        ["perturbed(z) 2"]
    );
    assert!(
        add_column("noise = false", "measures = 'z'")
            .unwrap()
            .is_empty()
    );
    assert!(add_column("noise = false", options).is_err());
    assert!(add_column("noise = true", "noise_floor = 5").is_err());
}

#[test]
fn only_a_select_holder_reads_perturbed_values_and_only_from_the_table() {
    let mut database = ReferenceDatabase::default();
    for sql in [
        "CREATE TABLE t (id INT, k INT, x INT) WITH (dimensions = 'k', measures = 'x', noise_thresholds = 'x < 60')",
        "INSERT INTO t VALUES (1, 1, 1000), (2, 1, NULL), (3, 2, -1000)",
        "GRANT AGGREGATE ON t TO PUBLIC",
    ] {
        database.run_statement(User::Owner, sql).unwrap();
    }
    for sql in [
        "SELECT sum(perturbed(x < 60)) = 1 AND count(perturbed(t.x)) = 2 AND sum(perturbed(x > 59)) = 1 FROM t",
        "SELECT perturbed(x) BETWEEN 460 AND 1850 FROM t WHERE id = 1",
        "SELECT max(perturbed(b.x)) < -460 FROM t a LEFT JOIN t b ON b.id = a.id + 2",
        "SELECT count(*) = 1 FROM t a WHERE EXISTS (SELECT FROM t b WHERE b.id = 1 AND perturbed(a.x) < 0)",
        "SELECT count(*) = 3 FROM (SELECT perturbed(x) FROM t GROUP BY perturbed(x)) AS s",
    ] {
        let output = database.run_statement(User::Owner, sql).expect(sql);
        assert_eq!(output.rows, [[Datum::Boolean(true)]], "{sql}");
    }
    for (user, sql, cause) in [
        (
            User::Buyer,
            "SELECT sum(perturbed(x)) FROM t",
            "is not stored",
        ),
        (User::Owner, "SELECT perturbed(k) FROM t", "is not stored"),
        (
            User::Owner,
            "SELECT perturbed(x < 61) FROM t",
            "is not stored",
        ),
        (
            User::Owner,
            "SELECT perturbed(x + 1) FROM t",
            "is not stored",
        ),
        (
            User::Owner,
            "SELECT perturbed(x) FROM (SELECT * FROM t) AS s",
            "is not stored",
        ),
        (
            User::Owner,
            "SELECT \"perturbed(x)\" FROM t",
            "does not exist",
        ),
        (
            User::Owner,
            "SELECT perturbed(x) FROM t GROUP BY x",
            "GROUP BY",
        ),
    ] {
        let message = database.run_statement(user, sql).unwrap_err().message;
        assert!(message.contains(cause), "{sql}: {message}");
    }
}

#[test]
fn an_existing_table_gets_row_noise_once() {
    let alter_table = |schema: &TableSchema, options: &str| {
        let sql = format!("ALTER TABLE t SET ({options})");
        let Statement::AddRowNoise { options, .. } = parse_statement(&sql)? else {
            panic!("{sql}");
        };
        let change = options.resolve_change(schema, false)?;
        Ok::<_, SqlError>(change.map(|x| schema.apply_change(&x).unwrap()))
    };
    let drop_column = |name: &str| ColumnChange::Drop { name: name.into() };
    let schema = create_schema("noise = false").unwrap();
    let schema = (["firm", "Fee"].into_iter()).fold(schema, |x, name| {
        x.apply_change(&drop_column(name)).unwrap()
    });
    for options in [
        "noise = false",
        "noise_ratio = 2",
        "noise = true, retention_days = 5",
    ] {
        assert!(alter_table(&schema, options).is_err(), "{options}");
    }
    let options = "noise = true, noise_floor = 5, noise_thresholds = 'delay < 60'";
    let schema = alter_table(&schema, options).unwrap().unwrap();
    assert_eq!(
        list_perturbations(&schema),
        ["perturbed(delay) 5", "perturbed(delay < 60) 5"]
    );
    assert_eq!(schema.stored_noise().unwrap().unlimited_dimension, Some(2));
    for options in [options, "noise = true"] {
        assert_eq!(alter_table(&schema, options).unwrap(), None);
    }
    let error = alter_table(&schema, "noise = true, noise_ratio = 2").unwrap_err();
    assert!(error.to_string().contains("never change"), "{error}");
}
