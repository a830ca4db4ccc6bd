//! The allocator. `journal/memory.md` has the alternatives and the measurements.

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// - `dirty_decay_ms`: freed memory is never returned. Each batch needs about as much as the one
///   before, and a page fault is slow on a virtual machine.
/// - `narenas`, `oversize_threshold` and `lg_extent_max_active_fit`: any thread reuses any freed
///   range, for any size, before the heap grows.
/// - `bin_shards`: threads seldom wait for each other within that one arena.
/// - `thp`: huge pages, for fewer faults and TLB misses.
const OPTIONS: &std::ffi::CStr = c"dirty_decay_ms:-1,narenas:1,oversize_threshold:0,\
    lg_extent_max_active_fit:40,bin_shards:1-4096:4,thp:always";

/// jemalloc reads this before `main`. The environment variable `_RJEM_MALLOC_CONF` overrides it.
#[expect(unsafe_code, reason = "jemalloc finds its options by this symbol's name")]
// SAFETY: jemalloc declares the symbol as a weak pointer to a NUL-terminated string.
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS_POINTER: &u8 = &OPTIONS.to_bytes_with_nul()[0];
