//! What `--mapping` and `--ignore-column` declare about the columns and titles of a user's export.
//!
//! One mapping serves all of a bank's files: a rule for a column that a file lacks has no effect. That is
//! safe, because a misspelled rule leaves its column unknown, which refuses the file.

use std::{collections::BTreeMap, path::Path};

use anyhow::bail;
use kairn_api::{Validate, load_toml};
use kairn_table::normalize_name;
use serde::Deserialize;

use super::schemas::{ALL_SCHEMAS, Schema};

/// The top level of a mapping file, or the table of one command in it.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Section {
    rename: BTreeMap<String, String>,
    ignore: Vec<String>,
    require: BTreeMap<String, Vec<String>>,
    titles: Option<Vec<String>>,
}

#[derive(Deserialize)]
#[serde(try_from = "toml::Table")]
struct MappingFile {
    common: Section,
    commands: BTreeMap<&'static str, Section>,
}

impl TryFrom<toml::Table> for MappingFile {
    type Error = String;

    fn try_from(mut table: toml::Table) -> Result<Self, String> {
        let mut commands = BTreeMap::new();
        for Schema { command, .. } in ALL_SCHEMAS {
            if let Some(value) = table.remove(*command) {
                let section = value.try_into().map_err(|error| format!("[{command}]: {error}"))?;
                commands.insert(*command, section);
            }
        }
        let common = table.try_into().map_err(|error| {
            let names = ALL_SCHEMAS.map(|schema| schema.command).join(", ");
            format!("{error}These commands may have a table of their own: {names}")
        })?;
        Ok(Self { common, commands })
    }
}

impl Validate for MappingFile {
    fn validate(&self) -> Result<(), String> {
        self.common.build_rules(&ALL_SCHEMAS)?;
        for schema in ALL_SCHEMAS {
            let Some(section) = self.commands.get(schema.command) else { continue };
            section.build_rules(&[schema]).map_err(|it| format!("[{}]: {it}", schema.command))?;
        }
        Ok(())
    }
}

/// What is declared about one column, or about the title with that label.
#[derive(Clone, Default)]
pub(super) struct Rule {
    pub is_ignored: bool,
    pub new_name: Option<&'static str>,
    /// Any value is allowed if it is empty.
    pub allowed_values: Vec<String>,
}

impl Rule {
    /// Returns the cause of the refusal unless `value` is allowed in the column `name`.
    pub fn check_value(&self, name: &str, value: &str) -> Result<(), String> {
        let is_equal = |allowed: &String| {
            let [left, right] = [allowed, value].map(|it| it.trim().chars());
            left.flat_map(char::to_lowercase).eq(right.flat_map(char::to_lowercase))
        };
        if self.allowed_values.is_empty() || self.allowed_values.iter().any(is_equal) {
            return Ok(());
        }
        Err(format!(
            "{name:.80} is \"{:.80}\", but the mapping requires one of {:?}",
            value.trim().escape_debug().to_string(),
            self.allowed_values
        ))
    }
}

/// Names are compared like those of Kairn's columns. One that has only punctuation, such as `#`, stays.
fn build_key(name: &str) -> String {
    Some(normalize_name(name)).filter(|it| !it.is_empty()).unwrap_or_else(|| name.trim().to_owned())
}

impl Section {
    /// Fails at a contradiction, or at a new name that none of `schemas` has.
    fn build_rules(&self, schemas: &[&Schema]) -> Result<BTreeMap<String, Rule>, String> {
        let mut rules = BTreeMap::<_, Rule>::new();
        for (name, new_name) in &self.rename {
            let mut columns =
                schemas.iter().filter_map(|it| Some(&it.columns[it.find_column(new_name)?]));
            let Some(column) = columns.next() else {
                return Err(format!("rename: {name:?} = {new_name:?} names no column of Kairn"));
            };
            if rules.entry(build_key(name)).or_default().new_name.replace(column.name).is_some() {
                return Err(format!("rename has the column {name:?} twice"));
            }
        }
        for (name, values) in &self.require {
            let rule = rules.entry(build_key(name)).or_default();
            if values.is_empty() {
                return Err(format!(
                    "require: {name:?} has no value; write [\"\"] for an empty one"
                ));
            } else if !rule.allowed_values.is_empty() {
                return Err(format!("require has the column {name:?} twice"));
            }
            rule.allowed_values.clone_from(values);
        }
        for name in &self.ignore {
            let rule = rules.entry(build_key(name)).or_default();
            if rule.new_name.is_some() || !rule.allowed_values.is_empty() {
                return Err(format!("{name:?} is in ignore, and also in rename or require"));
            }
            rule.is_ignored = true;
        }
        Ok(rules)
    }
}

/// The rules for one command.
#[derive(Default)]
pub(super) struct Mapping {
    rules: BTreeMap<String, Rule>,
    /// If present, every title without a label must start with one of these.
    pub titles: Option<Vec<String>>,
}

impl Mapping {
    pub fn load(
        path: Option<&Path>,
        ignored_names: &[String],
        schema: &Schema,
    ) -> anyhow::Result<Self> {
        let mut mapping = Self::default();
        if let Some(path) = path {
            let MappingFile { common, mut commands } = load_toml(path)?;
            // The command's own rule for a column replaces the common one.
            for section in [common].into_iter().chain(commands.remove(schema.command)) {
                mapping
                    .rules
                    .extend(section.build_rules(&ALL_SCHEMAS).map_err(anyhow::Error::msg)?);
                mapping.titles = section.titles.or(mapping.titles);
            }
        }
        for name in ignored_names {
            let rule = mapping.rules.entry(build_key(name)).or_default();
            if rule.new_name.is_some() || !rule.allowed_values.is_empty() {
                bail!(
                    "--ignore-column {name:?} contradicts the mapping, which renames or requires it"
                );
            }
            rule.is_ignored = true;
        }
        Ok(mapping)
    }

    pub fn find_rule(&self, name: &str) -> Option<&Rule> {
        self.rules.get(&build_key(name))
    }

    pub fn is_ignored(&self, name: &str) -> bool {
        self.find_rule(name).is_some_and(|rule| rule.is_ignored)
    }

    /// Returns the name under which the file's column `name` is read.
    pub fn rename_column<'a>(&self, name: &'a str) -> &'a str {
        self.find_rule(name).and_then(|rule| rule.new_name).unwrap_or(name)
    }

    /// Returns whether some column is renamed to Kairn's column `name`.
    pub fn is_rename_target(&self, name: &str) -> bool {
        self.rules.values().any(|rule| rule.new_name == Some(name))
    }
}
