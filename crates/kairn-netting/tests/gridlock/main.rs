//! Tests of the gridlock solver by itself.

mod cases;
mod properties;
mod scenario;
