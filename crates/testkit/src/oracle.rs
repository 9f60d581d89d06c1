//! A private PostgreSQL server.

use std::{
    os::unix::{fs::MetadataExt, process::CommandExt},
    path::PathBuf,
    process::Command,
};

use anyhow::{Context, ensure};
use postgres::{Client, NoTls, SimpleQueryMessage, types::Type};
use tallyhouse_sql::{Datum, OutputColumn, QueryOutput, SqlType};
use tempfile::TempDir;

use crate::{Failure, SqlSystem, User};

/// Where `scripts/install-test-dependencies` installs or links PostgreSQL 18.
const DEFAULT_BINARIES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../.postgres/bin");
/// PostgreSQL refuses to run as root.
const NOBODY_ID: u32 = 65_534;

/// A server in a temporary directory, with collation C and the time zone UTC. It listens only on a
/// Unix socket there, and stops when this is dropped.
pub struct Postgres {
    client: Client,
    _server: Server,
}

struct Server {
    directory: TempDir,
    binaries: PathBuf,
    user_id: Option<u32>,
}

impl Postgres {
    /// Starts the server in the directory `POSTGRES_BIN`, or else in `.postgres/bin`.
    pub fn start() -> anyhow::Result<Self> {
        let binaries =
            PathBuf::from(std::env::var_os("POSTGRES_BIN").unwrap_or(DEFAULT_BINARIES.into()));
        let binaries = binaries.canonicalize().context(
            "PostgreSQL 18 is missing: run scripts/install-test-dependencies, or set POSTGRES_BIN to its bin directory",
        )?;
        let directory = tempfile::tempdir()?;
        let user_id = (directory.path().metadata()?.uid() == 0).then_some(NOBODY_ID);
        std::os::unix::fs::chown(&directory, user_id, user_id)?;
        let server = Server {
            directory,
            binaries,
            user_id,
        };
        server.run_tool(
            "initdb",
            &[
                "--no-sync",
                "--locale=C",
                "--encoding=UTF8",
                "--auth=trust",
                "--username=oracle",
            ],
        )?;
        let socket_directory = server.directory.path();
        let options = format!(
            "-h '' -p 5432 -k '{}' -F -c timezone=UTC -c jit=off",
            socket_directory.display()
        );
        server.run_tool(
            "pg_ctl",
            &[
                "start",
                "--wait",
                "--timeout=300",
                "--log=server.log",
                "--options",
                &options,
            ],
        )?;
        let client = Client::configure()
            .host_path(socket_directory)
            .user("oracle")
            .dbname("postgres")
            .connect(NoTls)?;
        Ok(Self {
            client,
            _server: server,
        })
    }
}

impl Server {
    fn run_tool(&self, name: &str, arguments: &[&str]) -> anyhow::Result<()> {
        let mut command = Command::new(self.binaries.join(name));
        command
            .args(arguments)
            .arg("--pgdata=data")
            .current_dir(&self.directory);
        if let Some(id) = self.user_id {
            command.uid(id).gid(id);
        }
        let output = command
            .output()
            .with_context(|| format!("cannot run {name} in {}", self.binaries.display()))?;
        ensure!(
            output.status.success(),
            "{name} failed: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(())
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        // This fails only if the server is not running.
        let _ = self.run_tool("pg_ctl", &["stop", "--mode=immediate"]);
    }
}

impl SqlSystem for Postgres {
    /// Returns every value as the text that the server sent. `user` is ignored, and so are column
    /// roles, grants and materialized views.
    fn run_statement(&mut self, _user: User, sql: &str) -> Result<QueryOutput, Failure> {
        let sql = match sql.split_once(" WITH (") {
            _ if sql.starts_with("GRANT") || sql.starts_with("CREATE MATERIALIZED VIEW") => "",
            Some((definition, _)) if sql.starts_with("CREATE TABLE") => definition,
            _ => sql,
        };
        let describe = |column: &postgres::Column| OutputColumn {
            is_array: false,
            name: column.name().into(),
            numeric_modifier: u32::try_from(column.type_modifier() - 4)
                .ok()
                .filter(|_| *column.type_() == postgres::types::Type::NUMERIC)
                .map(|modifier| (modifier >> 16, modifier & 0xffff)),
            sql_type: convert_type(column.type_()),
        };
        let columns = self
            .client
            .prepare(sql)
            .map_err(convert_error)?
            .columns()
            .iter()
            .map(describe)
            .collect();
        let mut rows = Vec::new();
        for message in self.client.simple_query(sql).map_err(convert_error)? {
            if let SimpleQueryMessage::Row(row) = message {
                rows.push(
                    (0..row.len())
                        .map(|index| row.get(index).map_or(Datum::Null, Datum::from))
                        .collect(),
                );
            }
        }
        Ok(QueryOutput {
            columns,
            rows,
            ..QueryOutput::default()
        })
    }
}

fn convert_type(postgres_type: &Type) -> SqlType {
    match *postgres_type {
        Type::BOOL => SqlType::Boolean,
        Type::INT2 => SqlType::SmallInt,
        Type::INT4 => SqlType::Integer,
        Type::INT8 => SqlType::BigInt,
        Type::NUMERIC => SqlType::Numeric,
        Type::FLOAT8 => SqlType::Double,
        Type::DATE => SqlType::Date,
        Type::TIMESTAMP => SqlType::Timestamp,
        Type::TIMESTAMPTZ => SqlType::TimestampTz,
        Type::INTERVAL => SqlType::Interval,
        _ => SqlType::Text,
    }
}

fn convert_error(error: postgres::Error) -> Failure {
    match error.as_db_error() {
        Some(error) => Failure {
            sqlstate: error.code().code().into(),
            message: error.message().into(),
        },
        None => Failure {
            sqlstate: "08000".into(),
            message: error.to_string(),
        },
    }
}
