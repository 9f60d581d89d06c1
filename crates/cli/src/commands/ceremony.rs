//! `tallyhouse ceremony`.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use tallyhouse_commit::ceremony::{
    Receipt, add_contribution, finalize_ceremony, initialize_ceremony, verify_ceremony,
};
use tallyhouse_deploy::write_verifier_key_file;

use super::network_arguments::GeometryArguments;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Write the starting file
    Init {
        #[arg(long)]
        output: PathBuf,
        #[command(flatten)]
        geometry: GeometryArguments,
    },
    /// Verify the file, add secrets from the operating system's randomness, and print the receipt
    Contribute {
        #[arg(long)]
        input: PathBuf,
        /// The contributor's name, as it appears in the receipt
        #[arg(long)]
        name: String,
        #[arg(long)]
        output: PathBuf,
    },
    /// Verify the file, and print its receipts
    Verify {
        #[arg(long)]
        input: PathBuf,
    },
    /// Verify the file, print its receipts, and write the keys. Everybody obtains the same keys
    Finalize {
        #[arg(long)]
        input: PathBuf,
        /// For every node
        #[arg(long)]
        prover_key: PathBuf,
        /// For `tallyhouse genesis`
        #[arg(long)]
        verifier_key: PathBuf,
    },
}

pub fn check_output_is_new(path: &Path) -> anyhow::Result<()> {
    ensure!(!path.exists(), "{} already exists", path.display());
    Ok(())
}

fn print_receipts(receipts: &[Receipt]) {
    for Receipt { name, digest } in receipts {
        println!("{digest} {name:?}");
    }
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<()> {
        let name_file = |path: &Path| path.display().to_string();
        match self {
            Self::Init { output, geometry } => {
                check_output_is_new(&output)?;
                initialize_ceremony(geometry.to_geometry(), &output).context(name_file(&output))?;
            }
            Self::Contribute {
                input,
                name,
                output,
            } => {
                check_output_is_new(&output)?;
                print_receipts(&[
                    add_contribution(&input, &name, &output).context(name_file(&input))?
                ]);
            }
            Self::Verify { input } => {
                print_receipts(&verify_ceremony(&input).context(name_file(&input))?.receipts);
            }
            Self::Finalize {
                input,
                prover_key,
                verifier_key,
            } => {
                check_output_is_new(&prover_key)?;
                check_output_is_new(&verifier_key)?;
                let (key, summary) = finalize_ceremony(&input).context(name_file(&input))?;
                key.save(&prover_key).context(name_file(&prover_key))?;
                write_verifier_key_file(&verifier_key, key.verifier_key())
                    .context(name_file(&verifier_key))?;
                print_receipts(&summary.receipts);
            }
        }
        Ok(())
    }
}
