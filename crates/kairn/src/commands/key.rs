//! `kairn key`: shows, rotates and recovers keys.

use std::{
    fs::{File, TryLockError},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, bail};
use kairn_api::{RotationFiles, load_key};
use kairn_client::ClientError;
use kairn_platform::{FileSystem, LocalFileSystem};
use kairn_protocol::{Capability, Command, Principal, PublicKey};
use serde_json::json;

use super::operator::rules::require_capability;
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
    /// As an issuer: register the offline key that can replace the issuer's own, once the operator has permitted it
    AddRecovery {
        /// The recovery key's public key, as `kairn keygen` printed it
        public_key: PublicKey,
    },
    /// Replace a member's or an issuer's lost or stolen signing key, and revoke a member's authorisations
    Recover {
        /// The offline recovery key
        #[arg(long, value_name = "FILE")]
        recovery_key: PathBuf,
        /// Where to write the new signing key. The file must not exist
        #[arg(long, value_name = "FILE")]
        new_key: PathBuf,
    },
}

pub fn run(args: KeyArgs, output: Output) -> anyhow::Result<()> {
    let session = &args.session;
    let print_new_key = |key_file: &Path, public_key: PublicKey| {
        output.print(&json!({ "key_file": key_file, "public_key": public_key }), || {
            format!("{} holds the new key {public_key}", key_file.display())
        })
    };
    match args.command {
        KeyCommand::Show { file } => {
            let public_key = load_key(&file)?.public_key();
            output.print(&json!({ "public_key": public_key }), || public_key.to_string())
        }
        KeyCommand::Rotate => {
            if !session.has_explicit_key() {
                bail!("name the key to rotate with --key FILE or --as NAME");
            }
            let key_file = session.find_key_file("operator")?;
            crate::block_on(async {
                print_new_key(&key_file, rotate_key(session, &key_file).await?)
            })
        }
        KeyCommand::AddRecovery { public_key } => crate::block_on(async {
            if !session.has_explicit_key() {
                bail!("name the issuer's key with --key FILE or --as NAME");
            }
            let client = session.create_client("central-bank")?;
            require_capability(&client, Capability::AssetServicing).await?;
            client.execute(&Command::AddRecoveryKey { key: public_key }).await?;
            let text = || format!("{public_key} is the issuer's recovery key");
            output.print(&json!({ "recovery_key": public_key }), text)
        }),
        KeyCommand::Recover { recovery_key, new_key } => crate::block_on(async {
            print_new_key(&new_key, recover_key(session, &recovery_key, &new_key).await?)
        }),
    }
}

/// Also returns the locked `FILE.lock`, because a concurrent run would rename or remove the new key.
fn lock_rotation_files(key_file: &Path) -> anyhow::Result<(RotationFiles, File)> {
    let files = RotationFiles::new(Arc::new(LocalFileSystem), key_file, "new");
    files.check_key_file()?;
    LocalFileSystem.create_directory(files.get_directory())?;
    let path = key_file.with_added_extension("lock");
    // An earlier run of another user may have left a file that this one can only read.
    let lock_file = File::open(&path).or_else(|_| File::create(&path));
    let lock_file = lock_file.with_context(|| format!("cannot create {}", path.display()))?;
    match lock_file.try_lock() {
        Ok(()) => Ok((files, lock_file)),
        Err(TryLockError::WouldBlock) => {
            bail!("another command is replacing {}; nothing changed", key_file.display())
        }
        Err(TryLockError::Error(error)) => {
            Err(error).with_context(|| format!("cannot lock {}", path.display()))
        }
    }
}

async fn rotate_key(session: &SessionArgs, key_file: &Path) -> anyhow::Result<PublicKey> {
    load_key(key_file)?;
    let (files, _lock) = lock_rotation_files(key_file)?;
    let (old_client, principal) = loop {
        let client = session.create_client_for_key(key_file)?;
        match client.get_principal().await {
            Ok(Principal::Member(_)) => {
                bail!("a member's node holds its key: use `kairn rotate-key`")
            }
            Ok(Principal::Replica(_)) => {
                bail!("use `kairn operator replace-replica` for a replica")
            }
            Ok(Principal::Officer(_)) => bail!("use `kairn operator set-quorum` for an officer"),
            Ok(principal) => break (client, principal),
            // An earlier attempt was applied, but did not get to replace the file; or a restore undid one.
            Err(error @ ClientError::UnknownKey(_)) => {
                let candidate = find_registered_candidate(session, &files).await?.ok_or(error)?;
                files.preserve_current_key()?;
                files.install_candidate(&candidate)?;
            }
            Err(error) => return Err(error.into()),
        }
    };
    let new_key = files.generate_candidate()?.public_key();
    let new_client = session.create_client_for_key(files.get_new_key_file())?;
    // Once applied, a rotation makes its own retransmission fail, so the new key is asked for the result.
    if let Err(error) = old_client.execute(&Command::RotateKey { new_key }).await
        && new_client.get_principal().await != Ok(principal)
    {
        return Err(error).context("the rotation is incomplete: keep all key files, and repeat it");
    }
    files.preserve_current_key()?;
    files.install_candidate(files.get_new_key_file())?;
    Ok(new_key)
}

async fn find_registered_candidate(
    session: &SessionArgs,
    files: &RotationFiles,
) -> anyhow::Result<Option<PathBuf>> {
    for candidate in [files.list_candidates()?, files.list_replaced_keys()?].concat() {
        match session.create_client_for_key(&candidate)?.get_principal().await {
            Err(ClientError::UnknownKey(_)) => {}
            result => return Ok(result.map(|_| Some(candidate))?),
        }
    }
    Ok(None)
}

async fn recover_key(
    session: &SessionArgs,
    recovery_key_file: &Path,
    new_key_file: &Path,
) -> anyhow::Result<PublicKey> {
    let recovery_client = session.create_client_for_key(recovery_key_file)?;
    let principal = recovery_client.get_principal().await?;
    let owner = match principal {
        Principal::Recovery(member) => Principal::Member(member),
        Principal::IssuerRecovery(issuer) => Principal::Issuer(issuer),
        _ => bail!("{} is the key of {principal}, not a recovery key", recovery_key_file.display()),
    };
    let (files, _lock) = lock_rotation_files(new_key_file)?;
    let name = new_key_file.display();
    // The ledger does not know former keys, so it would register a stolen one that was rotated away.
    if new_key_file.try_exists()? {
        let owner = session.create_client_for_key(new_key_file)?.get_principal().await;
        let state = if owner.is_ok() { "holds a key that is already registered" } else { "exists" };
        bail!("{name} {state}; a recovery generates its key, so move that file away first");
    }
    let new_key = files.generate_candidate()?.public_key();
    let result = recovery_client.execute(&Command::RecoverKey { new_key }).await;
    result.with_context(|| format!("cannot make {name} the key of {owner}"))?;
    files.install_candidate(files.get_new_key_file())?;
    Ok(new_key)
}
