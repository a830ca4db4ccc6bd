fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo:rerun-if-changed=proto");
    let descriptors = protox::compile(["peer.proto"], ["proto"])?;
    let builder = tonic_prost_build::configure().bytes(".").build_transport(false);
    let builder =
        builder.extern_path(".kairn.peer.v1.Bundle", "::kairn_gateway::link::proto::Bundle");
    Ok(builder.compile_fds(descriptors)?)
}
