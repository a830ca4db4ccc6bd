//! Records a run against a fresh network from `kairn init`, and checks the record. See
//! `docs/guarantees.md`.

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
use clap::{Args, Parser};
use kairn_api::{NetworkConfig, TlsConnector, load_key};
use kairn_platform::Environment;
use kairn_protocol::MemberAdmission;
use kairn_testkit::verification::{
    Isolation, Keys, Options, Platform, RecordFile, RecordSink, check_records, read_records,
    record_run,
};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

#[derive(Parser)]
enum Subcommand {
    /// Provision a fresh network, load it, drain it, and record every request and answer
    Record(RecordArguments),
    /// Check a record file. Exits 1 if a guarantee is violated
    Check {
        record_file: PathBuf,
        /// REPLICA:START_MS:END_MS, a period of Unix time in which the replica was cut off from
        /// the majority in both directions. May be repeated
        #[arg(long)]
        isolated: Vec<Isolation>,
    },
}

#[derive(Args)]
struct RecordArguments {
    /// The directory that `kairn init` created
    network_directory: PathBuf,
    record_file: PathBuf,
    /// A new directory for the member nodes' data. A tmpfs spares the disk their syncs
    #[arg(long)]
    data_directory: PathBuf,
    /// The duration of the load
    #[arg(long, default_value_t = 120)]
    seconds: u64,
    /// Trades per second
    #[arg(long, default_value_t = 40_000)]
    rate: u64,
    #[arg(long, default_value_t = 60_000, value_parser = clap::value_parser!(u32).range(1..))]
    instruments: u32,
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u64).range(1..))]
    batch_interval_ms: u64,
    /// The limit for provisioning, and again for the drain
    #[arg(long, default_value_t = 180)]
    timeout_seconds: u64,
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

fn load_keys(directory: &Path) -> anyhow::Result<Keys> {
    #[derive(serde::Deserialize)]
    struct Admissions {
        members: Vec<MemberAdmission>,
    }
    let load_named_key = |name: &str| load_key(&directory.join(name).join("key.pem"));
    let text = std::fs::read_to_string(directory.join("admissions.toml"));
    let admissions: Admissions = toml::from_str(&text.context("cannot read admissions.toml")?)?;
    let members = admissions.members.into_iter().map(|admission| {
        load_named_key(&format!("members/{}", admission.bic)).map(|key| (admission, key))
    });
    Ok(Keys {
        operator: load_named_key("operator")?,
        central_bank: load_named_key("central-bank")?,
        depository: load_named_key("depository")?,
        auditor: load_named_key("auditor")?,
        members: members.collect::<Result<_, _>>()?,
    })
}

fn record_to_file(arguments: RecordArguments) -> anyhow::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let network = NetworkConfig::load(&arguments.network_directory.join("network.toml"))?;
    let (network_id, keys) =
        (network.compute_network_id(), load_keys(&arguments.network_directory)?);
    std::fs::create_dir(&arguments.data_directory).context("cannot create data_directory")?;
    let file = RecordFile::create(&arguments.record_file)?;
    let options = Options {
        seed: arguments.seed,
        rate: arguments.rate,
        duration: Duration::from_secs(arguments.seconds),
        instrument_count: arguments.instruments,
        batch_interval_ms: arguments.batch_interval_ms,
        timeout: Duration::from_secs(arguments.timeout_seconds),
        data_directory: arguments.data_directory,
    };
    let (sink, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    let writer = std::thread::spawn(move || {
        std::iter::from_fn(|| receiver.blocking_recv())
            .for_each(|record| file.write_record(record));
        file.close()
    });
    // Dropping the runtime drops every clone of `sink`, which ends the writer.
    let result = tokio::runtime::Runtime::new()?.block_on(async {
        let platform = Platform {
            network,
            environment: Environment::from_system(),
            create_connector: Box::new(move |key| Arc::new(TlsConnector::new(network_id, key))),
        };
        record_run(platform, keys, options, sink).await
    });
    writer.join().expect("the writer does not panic")?;
    result
}

fn main() -> anyhow::Result<ExitCode> {
    let filter = std::env::var("KAIRN_LOG").unwrap_or("error,kairn_testkit=info".to_owned());
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_ansi(false)
        .with_writer(std::io::stderr)
        .init();
    match Subcommand::parse() {
        Subcommand::Record(arguments) => record_to_file(arguments).map(|()| ExitCode::SUCCESS),
        Subcommand::Check { record_file, isolated } => {
            let verdict = check_records(&read_records(&record_file)?, &isolated)?;
            println!("{verdict}");
            Ok(ExitCode::from(u8::from(!verdict.list_violated().is_empty())))
        }
    }
}
