fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let builder = tonic_prost_build::configure().bytes(".").build_transport(false);
    Ok(builder.compile_fds(protox::compile(["relay.proto"], ["proto"])?)?)
}
