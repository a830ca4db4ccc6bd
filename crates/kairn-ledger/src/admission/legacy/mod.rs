//! The trade path of rules 1 to 5. Stored logs are replayed with it, so none of its results may change.

mod commands;
mod exposure;
mod marked_ids;
mod migration;
mod refused_groups;
mod row_rules;
mod stored_acks;
mod trades;

use std::{io, sync::Arc};

pub(super) use self::{exposure::Exposure, stored_acks::StoredAcks};
use self::{marked_ids::MarkedIds, refused_groups::RefusedGroups};
use crate::snapshot::Sections;

/// It is empty from the activation of rules 6.
#[derive(Clone, Debug, Default)]
pub(super) struct LegacyIntake {
    /// By submitter.
    pub exposures: Vec<Arc<Exposure>>,
    pub marked_ids: MarkedIds,
    pub refused_groups: RefusedGroups,
}

impl LegacyIntake {
    /// The caller writes `exposures`.
    pub fn write_sections(&self, sections: &mut Sections) {
        sections.insert("marked_ids", &self.marked_ids);
        sections.insert("refused_groups", &self.refused_groups);
        let exposures = self.exposures.iter().enumerate();
        let pair_counts = exposures.filter_map(|(index, it)| Some((index, it.get_pair_counts()?)));
        sections.insert("pair_counts", &pair_counts.collect::<Vec<_>>());
    }

    pub fn read_sections(
        mut exposures: Vec<Arc<Exposure>>,
        sections: &mut Sections,
    ) -> io::Result<Self> {
        for (index, counts) in sections.take::<Vec<(usize, _)>>("pair_counts")? {
            let exposure = exposures.get_mut(index).ok_or(io::ErrorKind::InvalidData)?;
            Arc::make_mut(exposure).set_pair_counts(counts);
        }
        let (marked_ids, refused_groups) =
            (sections.take("marked_ids")?, sections.take("refused_groups")?);
        Ok(Self { exposures, marked_ids, refused_groups })
    }
}
