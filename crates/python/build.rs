//! Links the module with `no-destructors.ld`.

use std::env::var;

fn main() {
    println!("cargo::rerun-if-changed=no-destructors.ld");
    if var("CARGO_CFG_TARGET_OS").is_ok_and(|x| x == "linux") {
        let directory = var("CARGO_MANIFEST_DIR").expect("Cargo sets it");
        println!("cargo::rustc-link-arg-cdylib=-T{directory}/no-destructors.ld");
    }
}
