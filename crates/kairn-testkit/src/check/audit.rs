//! Gives the history to the auditor, which is the harness's only model of the rules.

use std::collections::HashMap;

use bytes::Bytes;
use kairn_audit::{AuditError, AuditSummary, Auditor};
use kairn_protocol::*;

use super::{Checker, Verdict, check};
use crate::record::truncate_page;

/// The error is the violation that an audit found.
pub type AuditResult<T = AuditSummary> = Result<T, String>;

/// Returns an error if the audit could not run.
pub fn convert_audit_result<T>(result: Result<T, AuditError>) -> anyhow::Result<AuditResult<T>> {
    match result {
        Err(AuditError::Violation(violation)) => Ok(Err(violation.to_string())),
        result => Ok(Ok(result?)),
    }
}

/// Checks that the audit of the batches of `reports` passed, and ended with their digest.
pub fn check_audit(result: &AuditResult, reports: &[BatchReport], verdict: &mut Verdict) {
    let digest = reports.last().map_or(Digest::ZERO, |it| it.certificate.result.compute_digest());
    check!(
        verdict,
        Audit,
        result.as_ref().is_ok_and(|summary| summary.settlement_digest == digest),
        "it returns {result:?}, expected the digest {digest}"
    );
}

impl Checker<'_> {
    /// Returns the reports of the batches that every stream holds.
    pub fn get_reports(&self) -> &[BatchReport] {
        &self.reports
    }

    /// Audits the batches of [`Self::get_reports`] from the `pages` of each stream.
    pub(super) fn audit_pages(
        &self,
        pages: &HashMap<StreamId, Vec<Bytes>>,
    ) -> Result<AuditSummary, AuditError> {
        let mut streams =
            Vec::from_iter(pages.iter().map(|it| (*it.0, Bytes::from(it.1.concat()))));
        let mut auditor = Auditor::new(self.genesis);
        let settlements =
            self.network_events.iter().filter(|it| matches!(it.1, Event::BatchSettled(_)));
        for &(settle_index, _) in settlements.take(self.reports.len()) {
            let chunk = streams.iter_mut().map(|(stream, frames)| {
                (*stream, frames.split_to(truncate_page(frames, settle_index).len()))
            });
            auditor.audit_chunk(&Vec::from_iter(chunk))?;
        }
        Ok(auditor.finish()?.summary)
    }
}
