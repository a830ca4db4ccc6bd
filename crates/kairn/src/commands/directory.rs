//! `kairn directory`: the members and the instruments.

use kairn_protocol::{IssuerId, MemberId};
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
    is_suspended: bool,
}

#[derive(Serialize)]
struct InstrumentEntry {
    isin: String,
    issuer: IssuerId,
}

pub fn run(args: DirectoryArgs, output: Output) -> anyhow::Result<()> {
    let first_instrument = if matches!(args.list, List::Members) { u32::MAX } else { 0 };
    let view = crate::block_on(async {
        Ok(args.session.create_client("operator")?.get_directory(0, first_instrument).await?)
    })?;
    match args.list {
        List::Members => {
            let members: Vec<_> = ((0..).map(MemberId).zip(view.bics))
                .map(|(id, bic)| MemberEntry {
                    id,
                    bic,
                    is_suspended: view.suspended_members.contains(&id),
                })
                .collect();
            let rows = members.iter().map(|member| {
                let state = if member.is_suspended { "suspended" } else { "active" };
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
