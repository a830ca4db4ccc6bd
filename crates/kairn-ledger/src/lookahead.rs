//! Overlaps the cache misses of consecutive commands. A small group has too few rows to overlap its own.

use kairn_protocol::prefetch_start;

/// What to load for a command. Each step may read what the step before it has loaded.
#[derive(Clone, Copy)]
pub(crate) enum PrefetchStep {
    /// What the command points to, and the state of its signer.
    Pointees,
    /// What those point to.
    Rows,
    /// The state that its rows change.
    Targets,
}

/// Each step, and the number of commands by which it runs ahead.
const DISTANCES: [(PrefetchStep, usize); 3] =
    [(PrefetchStep::Pointees, 3), (PrefetchStep::Rows, 2), (PrefetchStep::Targets, 1)];
const COMMAND_DISTANCE: usize = 5;

/// Calls `apply` with each of `commands` in order, after `prefetch` has had each step for it.
#[inline(always)]
pub(crate) fn apply_commands<S, T>(
    state: &mut S,
    commands: Vec<T>,
    prefetch: impl Fn(&S, &T, PrefetchStep),
    mut apply: impl FnMut(&mut S, T),
) {
    prefetch_start(&commands[..commands.len().min(COMMAND_DISTANCE)]);
    for (step, distance) in DISTANCES {
        commands.iter().take(distance).for_each(|command| prefetch(state, command, step));
    }
    let mut commands = commands.into_iter();
    while let Some(command) = commands.next() {
        let later = commands.as_slice();
        prefetch_start(later.get(COMMAND_DISTANCE - 1..COMMAND_DISTANCE).unwrap_or_default());
        for (step, distance) in DISTANCES {
            later.get(distance - 1).into_iter().for_each(|command| prefetch(state, command, step));
        }
        apply(state, command);
    }
}
