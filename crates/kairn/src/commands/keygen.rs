//! `kairn keygen`: a new principal's keys. It does not use the network.

use std::path::PathBuf;

use anyhow::ensure;
use kairn_api::{Validate, generate_key_file, save_toml};
use kairn_member::{ApiConfig, MemberConfig};
use kairn_protocol::{MemberAdmission, parse_bic};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::output::{Output, format_fields};

#[derive(Debug, clap::Args)]
pub struct KeygenArgs {
    /// The directory in which to create key.pem
    directory: PathBuf,
    /// For a member: also create recovery-key.pem, member.toml, and admission.toml for the operator
    #[arg(long)]
    bic: Option<String>,
}

/// The contents of `admission.toml`.
#[derive(Debug, Serialize, Deserialize)]
#[serde(transparent)]
pub struct AdmissionRequest(pub MemberAdmission);

impl Validate for AdmissionRequest {
    fn validate(&self) -> Result<(), String> {
        parse_bic(&self.0.bic).map(drop).map_err(|error| error.to_string())
    }
}

/// The node authorises nothing until its owner sets `funding.batch_cash_limit`.
fn create_member_config() -> MemberConfig {
    MemberConfig {
        api: Some(ApiConfig {
            listen_address: (std::net::Ipv4Addr::LOCALHOST, 7300).into(),
            token_file: "api-token".into(),
            tls: None,
        }),
        ..MemberConfig::new("network.toml".into(), "key.pem".into(), "data".into())
    }
}

pub fn run(args: KeygenArgs, output: Output) -> anyhow::Result<()> {
    let [key_file, recovery_key_file, admission_file, config_file] =
        ["key.pem", "recovery-key.pem", "admission.toml", "member.toml"]
            .map(|name| args.directory.join(name));
    let Some(bic) = args.bic else {
        let public_key = generate_key_file(&key_file)?.public_key();
        let result = json!({ "key_file": key_file, "public_key": public_key });
        return output.print(&result, || {
            let key_file = key_file.display().to_string();
            format_fields([("private key", key_file), ("public key", public_key.to_string())])
        });
    };

    parse_bic(&bic)?;
    for path in [&key_file, &recovery_key_file, &admission_file, &config_file] {
        ensure!(!path.exists(), "{} exists, and is never overwritten", path.display());
    }
    let key = generate_key_file(&key_file)?.public_key();
    let recovery_key = generate_key_file(&recovery_key_file)?.public_key();
    save_toml(&admission_file, &AdmissionRequest(MemberAdmission { bic, key, recovery_key }))?;
    save_toml(&config_file, &create_member_config())?;
    let result = json!({
        "config_file": config_file,
        "key_file": key_file,
        "recovery_key_file": recovery_key_file,
        "admission_file": admission_file,
        "public_key": key,
    });
    output.print(&result, || {
        format_fields([
            ("signing key", key_file.display().to_string()),
            ("recovery key", format!("{} (move it offline)", recovery_key_file.display())),
            ("admission", format!("{} (send it to the operator)", admission_file.display())),
            ("node", format!("{} (set its funding limits)", config_file.display())),
        ])
    })
}
