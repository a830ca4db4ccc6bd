//! `kairn directory`: the members and the instruments.

use kairn_protocol::{Capability, IssuerId, MemberId, Rules, Standings};
use serde::Serialize;

use crate::{
    output::{Output, format_table},
    session::SessionArgs,
};

#[derive(Debug, clap::Args)]
pub struct DirectoryArgs {
    /// What to list
    #[arg(default_value = "members")]
    list: List,
    #[command(flatten)]
    session: SessionArgs,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum List {
    Members,
    Instruments,
}

#[derive(Serialize)]
struct MemberEntry {
    id: MemberId,
    bic: String,
    /// It is also set for a member that is in default or removed.
    is_suspended: bool,
    is_in_default: bool,
    is_removed: bool,
}

#[derive(Serialize)]
struct InstrumentEntry {
    isin: String,
    issuer: IssuerId,
}

pub fn run(args: DirectoryArgs, output: Output) -> anyhow::Result<()> {
    let first_instrument = if matches!(args.list, List::Members) { u32::MAX } else { 0 };
    let (view, standings) = crate::block_on(async {
        let client = args.session.create_client("operator")?;
        let view = client.get_directory(0, first_instrument).await?;
        // A replica of an earlier release cannot answer the query.
        let has_standings = !view.suspended_members.is_empty()
            && Rules::new(client.get_network().await?.rules_version)
                .has(Capability::AssetServicing);
        let standings =
            if has_standings { client.get_standings().await? } else { Standings::default() };
        Ok((view, standings))
    })?;
    match args.list {
        List::Members => {
            let members: Vec<_> = ((0..).map(MemberId).zip(view.bics))
                .map(|(id, bic)| MemberEntry {
                    id,
                    bic,
                    is_suspended: view.suspended_members.contains(&id),
                    is_in_default: standings.defaulted.contains(&id),
                    is_removed: standings.removed.contains(&id),
                })
                .collect();
            let rows = members.iter().map(|member| {
                let state = match member {
                    MemberEntry { is_removed: true, .. } => "removed",
                    MemberEntry { is_in_default: true, .. } => "in default",
                    MemberEntry { is_suspended: true, .. } => "suspended",
                    _ => "active",
                };
                [member.id.to_string(), member.bic.clone(), state.to_owned()]
            });
            output.print(&members, || format_table([">id", "member", "state"], rows))
        }
        List::Instruments => {
            let entries = view.instruments.into_iter();
            let instruments: Vec<_> =
                entries.map(|(isin, issuer)| InstrumentEntry { isin, issuer }).collect();
            let rows = instruments.iter().map(|it| [it.isin.clone(), it.issuer.to_string()]);
            output.print(&instruments, || format_table(["isin", ">issuer"], rows))
        }
    }
}
