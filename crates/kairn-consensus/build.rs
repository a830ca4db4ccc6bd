fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let generator = tonic_prost_build::configure().bytes(".").build_transport(false);
    Ok(generator.compile_fds(protox::compile(["raft.proto"], ["proto"])?)?)
}
