//! The options that choose a member's node.

use std::path::PathBuf;

use anyhow::{Context, bail};
use kairn_api::load_secret;
use kairn_member::MemberConfig;
use kairn_member_api::ApiClient;
use kairn_protocol::find_by_bic;

use crate::{exit::WRITES, output::Output, session::NetworkArgs};

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct NodeArgs {
    #[command(flatten)]
    network: NetworkArgs,
    /// Use the node of this member of a test network
    #[arg(long = "as", value_name = "BIC", conflicts_with_all = ["config", "url"])]
    member: Option<String>,
    /// The node's configuration [default: member.toml in the network directory]
    #[arg(long, value_name = "FILE", conflicts_with = "url")]
    config: Option<PathBuf>,
    /// The API of a node on another machine, such as https://node.example:7300
    #[arg(long, requires = "token_file")]
    url: Option<String>,
    /// The file with the API token for --url
    #[arg(long, value_name = "FILE", requires = "url")]
    token_file: Option<PathBuf>,
    /// The PEM certificate to trust for --url
    #[arg(long, value_name = "FILE", requires = "url")]
    certificate: Option<PathBuf>,
}

/// A command's own arguments, and the node that it goes to.
#[derive(Debug, clap::Args)]
pub struct WithNode<T: clap::Args> {
    #[command(flatten)]
    args: T,
    #[command(flatten)]
    node: NodeArgs,
}

impl<T: clap::Args> WithNode<T> {
    pub fn run(
        self,
        command: impl AsyncFnOnce(&ApiClient, T, Output) -> anyhow::Result<()>,
        output: Output,
    ) -> anyhow::Result<()> {
        self.node.run(async |client, output| command(client, self.args, output).await, output)
    }
}

impl NodeArgs {
    pub fn run(
        self,
        command: impl AsyncFnOnce(&ApiClient, Output) -> anyhow::Result<()>,
        output: Output,
    ) -> anyhow::Result<()> {
        crate::block_on(async {
            command(&self.create_client()?.with_write_observer(&WRITES), output).await
        })
    }

    fn create_client(&self) -> anyhow::Result<ApiClient> {
        let (Some(url), Some(token_file)) = (&self.url, &self.token_file) else {
            return Ok(ApiClient::from_config(&MemberConfig::load(&self.find_config_file()?)?)?);
        };
        let read_file = |path: &PathBuf| std::fs::read(path).context(path.display().to_string());
        let certificate = self.certificate.as_ref().map(read_file).transpose()?;
        Ok(ApiClient::new(url, &load_secret(token_file)?, certificate.as_deref())?)
    }

    fn find_config_file(&self) -> anyhow::Result<PathBuf> {
        let directory = self.network.get_directory();
        let own_file = directory.join("member.toml");
        match (&self.config, &self.member) {
            (Some(path), _) => Ok(path.clone()),
            (None, Some(bic)) => {
                let get_path = |bic: &str| directory.join("members").join(bic).join("member.toml");
                let path = find_by_bic(bic, |bic| Some(get_path(bic)).filter(|path| path.exists()));
                path.with_context(|| {
                    format!("{} does not exist; see `kairn directory`", get_path(bic).display())
                })
            }
            (None, None) if own_file.exists() => Ok(own_file),
            (None, None) => {
                bail!("choose a member's node with --as BIC, --config FILE or --url URL")
            }
        }
    }
}
