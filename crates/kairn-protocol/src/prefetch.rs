//! A hint that loads a cache line. Unlike a load, it holds up no later instruction.

#[inline(always)]
#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "std has no stable prefetch")]
fn prefetch_offset<T>(slice: &[T], byte_offset: usize) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has SSE, and a prefetch of any address has no visible effect.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(slice.as_ptr().cast::<i8>().wrapping_add(byte_offset)) }
}

#[inline(always)]
#[cfg(not(target_arch = "x86_64"))]
fn prefetch_offset<T>(_slice: &[T], _byte_offset: usize) {}

/// Starts to load the line `byte_offset` after the start of `slice`, which may be beyond its end.
#[inline(always)]
pub fn prefetch_line<T: Copy>(slice: &[T], byte_offset: usize) {
    if cfg!(target_arch = "x86_64") {
        prefetch_offset(slice, byte_offset);
    } else {
        std::hint::black_box(slice.get(byte_offset / size_of::<T>()).copied());
    }
}

/// Starts to load the start of `slice`. The processor's own prefetcher follows a longer sequential read.
#[inline(always)]
pub fn prefetch_start<T>(slice: &[T]) {
    const MAX_BYTES: usize = 4096;
    let byte_count = size_of_val(slice).min(MAX_BYTES);
    let mut offset = 0;
    while offset < byte_count {
        prefetch_offset(slice, offset);
        offset += 64;
    }
    if byte_count > 0 {
        prefetch_offset(slice, byte_count - 1);
    }
}

/// Starts to load all of a small `value`.
#[inline(always)]
pub fn prefetch_value<T>(value: &T) {
    prefetch_start(std::slice::from_ref(value));
}
