//! `kairn agreements`: who may submit trades with the member.

use std::{hash::Hash, path::PathBuf};

use kairn_member_api::{
    ApiClient,
    types::{
        AgreementLimitView, AgreementModeView, AgreementView, CommandRequest, DefaultAgreement, U64,
    },
};
use kairn_protocol::{ParseError, normalize_bic, parse_bic};
use kairn_table::{InputError, Row};

use super::instructions::IdempotencyArgs;
use crate::{
    input::{FileArgs, InputFile, Record, Totals, schemas::AGREEMENTS},
    names::parse_amount,
    output::{Output, format_table},
};

const SUBMITTER: usize = AGREEMENTS.get_index("submitter");
const LIMIT: usize = AGREEMENTS.get_index("limit");
const MODE: usize = AGREEMENTS.get_index("mode");

#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("changes").args(["submitter", "file"]).multiple(true))]
pub struct AgreementsArgs {
    /// The BIC of the member whose agreement to set
    #[arg(requires = "limit")]
    submitter: Option<String>,
    /// The most that its unsettled trades with this member may be worth, or `unlimited` or `revoked`
    #[arg(value_parser = parse_limit)]
    limit: Option<AgreementLimitView>,
    /// `matched`: its trades settle only once this member submits them too. `trusted`: they bind this
    /// member by themselves [default: the current mode, or `matched` for a new agreement]
    #[arg(long, value_parser = parse_mode, requires = "changes")]
    mode: Option<AgreementModeView>,
    /// Set the matched agreement with every other member, also one that is admitted later, for which this
    /// member has set none: a limit for each, `unlimited`, or `revoked` for no such agreement
    #[arg(long, value_name = "LIMIT", value_parser = parse_limit, conflicts_with = "changes")]
    default: Option<AgreementLimitView>,
    /// A CSV file with the columns submitter, limit and optionally mode. Agreements that it omits stay
    /// as they are
    #[arg(long)]
    file: Option<PathBuf>,
    #[command(flatten)]
    file_args: FileArgs,
    #[command(flatten)]
    idempotency: IdempotencyArgs,
}

fn parse_limit(text: &str) -> Result<AgreementLimitView, String> {
    match text.to_ascii_lowercase().as_str() {
        "unlimited" => Ok(AgreementLimitView::Unlimited),
        "revoked" => Ok(AgreementLimitView::Revoked),
        _ => match parse_amount(text) {
            Ok(value) => Ok(AgreementLimitView::Value(U64(value))),
            Err(cause) => Err(format!("limit is {text:?}; {cause}, `unlimited` or `revoked`")),
        },
    }
}

fn parse_mode(text: &str) -> Result<AgreementModeView, ParseError> {
    match text.to_ascii_lowercase().as_str() {
        "matched" => Ok(AgreementModeView::Matched),
        "trusted" => Ok(AgreementModeView::Trusted),
        _ => Err(ParseError::new(text, "is neither `matched` nor `trusted`")),
    }
}

impl Record for AgreementView {
    const KEY_NAME: &str = "submitter";

    fn get_key(&self) -> Option<impl Eq + Hash> {
        Some(normalize_bic(&self.submitter))
    }

    fn get_totals(&self) -> Totals {
        let amount = match self.limit {
            AgreementLimitView::Value(value) => value.0,
            AgreementLimitView::Unlimited | AgreementLimitView::Revoked => 0,
        };
        Totals::from_row(amount, 0)
    }
}

fn parse_agreement(
    row: Row,
    option_mode: Option<AgreementModeView>,
) -> Result<AgreementView, InputError> {
    row.parse_field(SUBMITTER, parse_bic)?;
    let limit = parse_limit(row.get_text(LIMIT)?).map_err(|cause| row.build_error(cause))?;
    let mode =
        (!row.get_text(MODE)?.is_empty()).then(|| row.parse_field(MODE, parse_mode)).transpose()?;
    if mode.zip(option_mode).is_some_and(|(mode, option_mode)| mode != option_mode) {
        return Err(row.build_field_error(MODE, "contradicts --mode"));
    }
    Ok(AgreementView {
        submitter: row.get_text(SUBMITTER)?.to_owned(),
        limit,
        mode: mode.or(option_mode),
    })
}

pub async fn update_agreements(
    client: &ApiClient,
    args: AgreementsArgs,
    output: Output,
) -> anyhow::Result<()> {
    let (mut agreements, mode) = (Vec::new(), args.mode);
    if let Some(path) = &args.file {
        let mut file = InputFile::load(path, &AGREEMENTS, &args.file_args)?;
        let node = client.get_status().await?;
        file.business_date = Some(super::reports::get_business_date(&node));
        let parse_row = move |row: Row| parse_agreement(row, mode);
        agreements = file.read_records(&node.currency, parse_row)?.rows;
    }
    let single = args.submitter.zip(args.limit);
    agreements.extend(single.map(|(submitter, limit)| AgreementView { submitter, limit, mode }));
    if !agreements.is_empty() {
        let request = CommandRequest::SetAgreements { agreements };
        args.idempotency.execute_command(client, &request, output).await?;
    } else if let Some(limit) = args.default {
        let request = CommandRequest::SetDefaultAgreement { limit };
        args.idempotency.execute_command(client, &request, output).await?;
        let default = client.get_default_agreement().await?;
        return output.print(&default, || describe_default(&default));
    }

    let (current, default) =
        tokio::try_join!(client.list_agreements(), client.get_default_agreement())?;
    let rows = current.iter().map(|agreement| {
        let mode = agreement.mode.unwrap_or(AgreementModeView::Trusted);
        [agreement.submitter.clone(), format_limit(agreement.limit), mode.to_string()]
    });
    output.print(&current, || {
        let table = format_table(["submitter", ">limit", "mode"], rows);
        match default.limit {
            AgreementLimitView::Revoked => table,
            _ => format!("{table}\n{}", describe_default(&default)),
        }
    })
}

fn format_limit(limit: AgreementLimitView) -> String {
    match limit {
        AgreementLimitView::Revoked => "revoked".to_owned(),
        AgreementLimitView::Unlimited => "unlimited".to_owned(),
        AgreementLimitView::Value(value) => value.to_string(),
    }
}

fn describe_default(DefaultAgreement { limit, revoked_submitters }: &DefaultAgreement) -> String {
    match (limit, revoked_submitters.join(", ")) {
        (AgreementLimitView::Revoked, _) => "default agreement: none".to_owned(),
        (_, revoked) if revoked.is_empty() => {
            format!("default agreement: {}, matched", format_limit(*limit))
        }
        (_, revoked) => {
            format!("default agreement: {}, matched; revoked for {revoked}", format_limit(*limit))
        }
    }
}
