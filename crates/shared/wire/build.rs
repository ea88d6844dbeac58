//! Compiles the published protocol with protox, so that no `protoc` is needed.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=../../../proto/meridian");
    let descriptors = protox::compile(["meridian/v1/ledger.proto"], ["../../../proto"])?;
    // As `Bytes`, an ID is a slice of the receive buffer and not an allocation.
    tonic_prost_build::configure().build_transport(false).bytes(".").compile_fds(descriptors)?;
    Ok(())
}
