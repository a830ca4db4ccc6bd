//! `kairn key`: shows, rotates and recovers keys.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, bail};
use kairn_api::{generate_key_file, load_key, save_key};
use kairn_client::{Client, ClientError};
use kairn_protocol::{Command, Principal, PublicKey};
use serde_json::json;

use crate::{output::Output, session::SessionArgs};

#[derive(Debug, clap::Args)]
pub struct KeyArgs {
    #[command(subcommand)]
    command: KeyCommand,
    #[command(flatten)]
    session: SessionArgs,
}

#[derive(Debug, clap::Subcommand)]
enum KeyCommand {
    /// Print the public key of a key file
    Show { file: PathBuf },
    /// Replace the key of the operator, an issuer or an auditor, or a recovery key, in the ledger
    /// and in its file. The old key stays in FILE.replaced-*. Safe to repeat after a failure
    Rotate,
    /// Replace a member's lost or stolen signing key, and revoke its authorisations
    Recover {
        /// The member's offline recovery key
        #[arg(long, value_name = "FILE")]
        recovery_key: PathBuf,
        /// The new signing key. It is generated unless the file exists
        #[arg(long, value_name = "FILE")]
        new_key: PathBuf,
    },
}

pub fn run(args: KeyArgs, output: Output) -> anyhow::Result<()> {
    let session = &args.session;
    let (key_file, public_key) = match args.command {
        KeyCommand::Show { file } => {
            let public_key = load_key(&file)?.public_key();
            return output.print(&json!({ "public_key": public_key }), || public_key.to_string());
        }
        KeyCommand::Rotate => {
            if !session.has_explicit_key() {
                bail!("name the key to rotate with --key FILE or --as NAME");
            }
            let key_file = session.find_key_file("operator")?;
            let public_key = crate::block_on(rotate_key(session, &key_file))?;
            (key_file, public_key)
        }
        KeyCommand::Recover { recovery_key, new_key } => {
            let public_key = crate::block_on(recover_key(session, &recovery_key, &new_key))?;
            (new_key, public_key)
        }
    };
    output.print(&json!({ "key_file": key_file, "public_key": public_key }), || {
        format!("{} holds the new key {public_key}", key_file.display())
    })
}

/// The new key is on disk before the ledger hears of it, and the old one is kept until the ledger
/// accepts the new one, so no failure leaves the principal without a key.
async fn rotate_key(session: &SessionArgs, key_file: &Path) -> anyhow::Result<PublicKey> {
    let new_key_file = key_file.with_added_extension("new");
    let old_client = session.create_client_for_key(key_file)?;
    match old_client.get_principal().await {
        Ok(Principal::Member(_)) => bail!("a member's node holds its key: use `kairn rotate-key`"),
        Ok(Principal::Replica(_)) => bail!("use `kairn operator replace-replica` for a replica"),
        Ok(principal) => {
            let new_client = create_new_client(session, &new_key_file)?;
            let command = Command::RotateKey { new_key: new_client.key().public_key() };
            install_key(&old_client, &command, &new_client, principal).await?;
        }
        // An earlier attempt was applied, but did not get to replace the file.
        Err(ClientError::UnknownKey(_)) if new_key_file.exists() => {
            session.create_client_for_key(&new_key_file)?.get_principal().await?;
        }
        Err(error) => return Err(error.into()),
    }
    preserve_replaced_key(key_file)?;
    let rename_error = || format!("cannot rename {}", new_key_file.display());
    fs::rename(&new_key_file, key_file).with_context(rename_error)?;
    Ok(load_key(key_file)?.public_key())
}

/// A restore from a backup before the rotation makes the old key the valid one again, and nobody
/// can recover the key of the operator or an issuer.
fn preserve_replaced_key(key_file: &Path) -> anyhow::Result<()> {
    let key = load_key(key_file)?;
    let copy = key_file.with_added_extension(format!("replaced-{:.16}", key.public_key()));
    if !copy.exists() {
        save_key(&copy, &key)?;
    }
    Ok(())
}

async fn recover_key(
    session: &SessionArgs,
    recovery_key_file: &Path,
    new_key_file: &Path,
) -> anyhow::Result<PublicKey> {
    let recovery_client = session.create_client_for_key(recovery_key_file)?;
    let principal = recovery_client.get_principal().await?;
    let Principal::Recovery(member) = principal else {
        bail!("{} is the key of {principal}, not a recovery key", recovery_key_file.display());
    };
    let new_client = create_new_client(session, new_key_file)?;
    let new_key = new_client.key().public_key();
    // The ledger rejects a key that is registered, so the stolen key cannot pass for the new one.
    let result = recovery_client.execute(&Command::RecoverKey { new_key }).await;
    result.with_context(|| {
        format!("cannot make {} the key of member {member}", new_key_file.display())
    })?;
    Ok(new_key)
}

fn create_new_client(session: &SessionArgs, new_key_file: &Path) -> anyhow::Result<Client> {
    if !new_key_file.exists() {
        generate_key_file(new_key_file)?;
    }
    session.create_client_for_key(new_key_file)
}

/// Once applied, a rotation makes its own retransmission fail, so the new key is asked for the result.
async fn install_key(
    old_client: &Client,
    command: &Command,
    new_client: &Client,
    principal: Principal,
) -> anyhow::Result<()> {
    match old_client.execute(command).await {
        Err(error) if new_client.get_principal().await != Ok(principal) => {
            Err(error).context("the rotation is incomplete: keep both key files, and repeat it")
        }
        _ => Ok(()),
    }
}
