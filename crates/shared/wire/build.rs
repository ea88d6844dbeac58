//! Compiles the published protocol with protox, so that no `protoc` is needed.

use prost::Message;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=../../../proto/meridian");
    let descriptors = protox::compile(["meridian/v1/ledger.proto"], ["../../../proto"])?;
    std::fs::write(std::env::var("OUT_DIR")? + "/descriptors.bin", descriptors.encode_to_vec())?;
    // As `Bytes`, an ID is a slice of the receive buffer and not an allocation.
    let builder = tonic_prost_build::configure().build_transport(false).bytes(".").btree_map(".");
    // Every call and every reply is as large as its largest kind, and these are large and rare.
    let rare = ["Call.kind.payment", "Decision.payment", "Posting.detail", "Reply.kind.position"];
    let builder = rare.iter().fold(builder, |it, field| it.boxed(format!(".meridian.v1.{field}")));
    builder.compile_fds(descriptors)?;
    Ok(())
}
