//! The simulated driver: the production code of every node runs on one thread, with simulated time,
//! network and disks. One seed fixes the settings, the workload, the faults and the order of every
//! task, so [`run_seed`] reproduces a failure exactly.

mod driver;
mod faults;
mod logging;
mod replacement;
mod run;
mod settings;

pub use logging::install_logger;
pub use run::{SeedReport, Summary, run_seed, run_seeds, simulate};
pub use settings::Settings;
