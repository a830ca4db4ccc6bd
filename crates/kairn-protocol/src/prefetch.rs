//! A hint that loads a cache line. Unlike a load, it holds up no later instruction.

/// Starts to load the line `byte_offset` after the start of `slice`, which may be beyond its end.
#[inline(always)]
#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "std has no stable prefetch")]
pub fn prefetch_line<T: Copy>(slice: &[T], byte_offset: usize) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has SSE, and a prefetch of any address has no visible effect.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(slice.as_ptr().cast::<i8>().wrapping_add(byte_offset)) }
}

#[inline(always)]
#[cfg(not(target_arch = "x86_64"))]
pub fn prefetch_line<T: Copy>(slice: &[T], byte_offset: usize) {
    std::hint::black_box(slice.get(byte_offset / size_of::<T>()).copied());
}
