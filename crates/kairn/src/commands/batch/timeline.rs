//! The steps of a batch's close, and the members that it waited for.

use std::collections::BTreeMap;

use kairn_client::Directory;
use kairn_protocol::{AnswerWait, CloseMembers, CloseStep, CloseTimeline, MemberId, MemberTimes};
use serde::Serialize;

use crate::output::{format_fields, format_list, format_optional, format_table};

#[derive(Serialize)]
pub(super) struct TimelineOutput {
    #[serde(flatten)]
    timeline: CloseTimeline,
    /// The BIC of each member that the timeline names.
    bics: BTreeMap<u16, String>,
}

impl TimelineOutput {
    pub fn new(timeline: CloseTimeline, directory: &Directory) -> Self {
        let named = timeline.members.iter().flat_map(|members| {
            let last =
                members.answers.iter().chain(&members.verifications).map(|it| it.last_member);
            last.chain(members.missing_answers.iter().map(|it| it.member))
        });
        let bics =
            named.filter_map(|member| Some((member.0, directory.get_bic(member)?.to_owned())));
        Self { bics: bics.collect(), timeline }
    }
}

/// Says whether an excluded member answered its funding call. If not, its shortfall is that of its
/// authorisation, and says nothing about its assets.
pub(super) fn describe_answer(output: Option<&TimelineOutput>, member: MemberId) -> &'static str {
    match output.and_then(|it| it.timeline.members.as_ref()) {
        Some(members) if members.is_answer_missing(member) => "no answer",
        Some(_) => "answered",
        None => "unknown",
    }
}

fn format_duration(duration_us: u64) -> String {
    format!("{:.1}", duration_us as f64 / 1000.0)
}

fn format_members(members: &CloseMembers, directory: &Directory) -> String {
    let describe = |times: MemberTimes, count: String| {
        let [p50, p90, last] = [times.p50_us, times.p90_us, times.last_us].map(format_duration);
        let bic = format_optional(directory.get_bic(times.last_member));
        let others = if times.tied_count > 0 {
            format!(" and {} more", times.tied_count)
        } else {
            String::new()
        };
        format!("{bic}{others} at {last} ms ({count} members: half at {p50} ms, 90% at {p90} ms)")
    };
    let mut fields = Vec::new();
    fields.extend(members.answers.map(|it| ("last to answer", describe(it, it.count.to_string()))));
    for (label, wait) in [
        ("waiting for", AnswerWait::Waiting),
        ("no answer by the timeout", AnswerWait::TimedOut),
        ("no answer, not awaited", AnswerWait::NotAwaited),
    ] {
        let bics = members.iter_missing(wait).map(|it| format_optional(directory.get_bic(it)));
        let bics = Vec::from_iter(bics);
        fields.extend((!bics.is_empty()).then(|| (label, format_list(&bics))));
    }
    fields.extend(members.verifications.map(|it| {
        ("last to verify", describe(it, format!("{} of {}", it.count, members.member_count)))
    }));
    format_fields(fields)
}

pub(super) fn format_timeline(output: &TimelineOutput, directory: &Directory) -> String {
    let CloseTimeline { replica, steps, total_us, members, .. } = &output.timeline;
    let members = members.as_ref().map(|it| format_members(it, directory)).unwrap_or_default();
    if steps.is_empty() {
        return members;
    }
    let rows = steps.iter().map(|step| {
        let description = CloseStep::get_description(&step.name).to_owned();
        [step.name.clone(), format_duration(step.duration_us), description]
    });
    let description = format!("from the scheduled close, on replica {replica}");
    let total = ["total".to_owned(), format_duration(*total_us), description];
    format!("{}\n{members}", format_table(["step", ">ms", ""], rows.chain([total])))
}
