//! Checks what the verifier links: the code that a buyer has to trust, and an auditor has to read.

use std::{collections::BTreeSet, fs, process::Command};

/// The workspace crates that may be linked. None of them holds prover, optimizer or node code.
const TRUSTED_CRATES: [&str; 11] = [
    "circuit",
    "curve",
    "field",
    "ledger-types",
    "opening",
    "plan",
    "primitives",
    "proof",
    "schema",
    "verifier",
    "views",
];

/// Returns the names of the verifier and of all that it links.
fn list_linked_packages() -> BTreeSet<String> {
    let output = Command::new(env!("CARGO"))
        .args(["tree", "--offline", "--edges=normal", "--prefix=none"])
        .args(["--package", env!("CARGO_PKG_NAME")])
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let text = String::from_utf8(output.stdout).unwrap();
    let names = text.lines().filter_map(|line| line.split(' ').next());
    names.map(String::from).collect()
}

/// Returns the crate-level attribute of the workspace crate `name` that denies lints.
fn read_lint_attribute(name: &str) -> Option<String> {
    let source = fs::read_to_string(format!("../{name}/src/lib.rs")).unwrap();
    let (attribute, _) = source.split_once("#![cfg_attr(")?.1.split_once(")]")?;
    Some(attribute.into())
}

#[test]
fn verifier_links_only_trusted_workspace_crates() {
    let packages = list_linked_packages();
    let names = packages
        .iter()
        .filter_map(|x| x.strip_prefix("tallyhouse-"));
    assert_eq!(BTreeSet::from_iter(names), TRUSTED_CRATES.into());
}

#[test]
fn verifier_links_no_io_library() {
    let packages = list_linked_packages();
    for name in ["memmap2", "tempfile", "tokio", "tracing"] {
        assert!(!packages.contains(name), "the verifier links {name}");
    }
}

#[test]
fn every_trusted_crate_denies_panics() {
    let expected = read_lint_attribute("verifier").unwrap();
    for name in TRUSTED_CRATES {
        assert_eq!(
            read_lint_attribute(name).as_ref(),
            Some(&expected),
            "{name}"
        );
    }
}
