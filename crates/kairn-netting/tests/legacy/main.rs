//! Tests of the public interface. Every resolution goes through [`checker::check_resolution`].

mod checker;
mod exclusion;
mod naive;
mod problem;
mod random_batches;
mod readmission;
mod transfers;
mod waiting;
mod worked_example;
