//! Eight field elements at once, one in each lane of five AVX-512 vectors. The limbs are those of
//! [`Element`]. Two types carry the limb bounds, so the compiler checks each operation's precondition.

use std::arch::x86_64::*;

use super::field::{Element, LIMB_MASK, MODULUS};

/// Every limb is below 2^52. IFMA ignores higher bits, so only this type can be multiplied.
#[derive(Clone, Copy)]
pub struct Reduced(pub [__m512i; 5]);

/// Every limb is below 2^61.
#[derive(Clone, Copy)]
pub struct Wide(pub [__m512i; 5]);

#[inline]
#[target_feature(enable = "avx512f")]
pub fn load_words(words: &[u64; 8]) -> __m512i {
    let [a, b, c, d, e, f, g, h] = *words;
    _mm512_setr_epi64(a as _, b as _, c as _, d as _, e as _, f as _, g as _, h as _)
}

/// Accepts any limbs. Those of the result are below 2^51 + 19 * 2^13.
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn reduce_limbs(limbs: [__m512i; 5]) -> Reduced {
    let (mut result, mask) = (limbs, _mm512_set1_epi64(LIMB_MASK as i64));
    for index in 1..5 {
        let carry = _mm512_srli_epi64::<51>(limbs[index - 1]);
        result[index] = _mm512_add_epi64(_mm512_and_si512(limbs[index], mask), carry);
    }
    let (low, carry) = (_mm512_and_si512(limbs[0], mask), _mm512_srli_epi64::<51>(limbs[4]));
    result[0] = _mm512_madd52lo_epu64(low, carry, _mm512_set1_epi64(19));
    Reduced(result)
}

impl Reduced {
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn broadcast(element: Element) -> Self {
        let mut limbs = [_mm512_setzero_si512(); 5];
        for (limb, value) in limbs.iter_mut().zip(element.0) {
            *limb = _mm512_set1_epi64(value as i64);
        }
        Self(limbs)
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn extract_lane(self, lane: usize) -> Element {
        let mut limbs = [0; 5];
        for (limb, vector) in limbs.iter_mut().zip(self.0) {
            let moved = _mm512_permutexvar_epi64(_mm512_set1_epi64(lane as i64), vector);
            *limb = _mm_cvtsi128_si64(_mm512_castsi512_si128(moved)) as u64;
        }
        Element(limbs)
    }

    #[inline]
    pub fn widen(self) -> Wide {
        Wide(self.0)
    }

    /// Exchanges `self` and `other` in the lanes whose bits are set in `mask`.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn swap_lanes(self, other: Self, mask: u8) -> (Self, Self) {
        let (mut first, mut second) = (self, other);
        for index in 0..5 {
            first.0[index] = _mm512_mask_blend_epi64(mask, self.0[index], other.0[index]);
            second.0[index] = _mm512_mask_blend_epi64(mask, other.0[index], self.0[index]);
        }
        (first, second)
    }

    /// IFMA splits each product of limbs at bit 52, so the high half counts twice in the next column.
    /// In units of 2^52, the ten columns are below 1, 4, 7, 10, 13, 14, 11, 8, 5 and 2. The largest
    /// limb of the result is below (1 + 19 * 14) * 2^52 < 2^61.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn multiply(self, other: Self) -> Wide {
        let (mut low, mut high) = ([_mm512_setzero_si512(); 10], [_mm512_setzero_si512(); 10]);
        for i in 0..5 {
            for j in 0..5 {
                low[i + j] = _mm512_madd52lo_epu64(low[i + j], self.0[i], other.0[j]);
                high[i + j + 1] = _mm512_madd52hi_epu64(high[i + j + 1], self.0[i], other.0[j]);
            }
        }
        for (column, high) in low.iter_mut().zip(high) {
            *column = _mm512_add_epi64(*column, _mm512_add_epi64(high, high));
        }
        let mut limbs = self.0;
        for (index, limb) in limbs.iter_mut().enumerate() {
            let upper = low[index + 5];
            let times_18 =
                _mm512_add_epi64(_mm512_add_epi64(upper, upper), _mm512_slli_epi64::<4>(upper));
            *limb = _mm512_add_epi64(_mm512_add_epi64(low[index], upper), times_18);
        }
        Wide(limbs)
    }
}

impl Wide {
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn reduce(self) -> Reduced {
        reduce_limbs(self.0)
    }

    /// The sums are below 2^62.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn add(mut self, other: Self) -> Reduced {
        for (limb, addend) in self.0.iter_mut().zip(other.0) {
            *limb = _mm512_add_epi64(*limb, addend);
        }
        reduce_limbs(self.0)
    }

    /// Adds 2^11 p first, whose limbs are between 2^61 and 2^62. So no limb wraps or reaches 2^63.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn subtract(mut self, other: Self) -> Reduced {
        for (index, limb) in self.0.iter_mut().enumerate() {
            let bias = _mm512_set1_epi64((MODULUS[index] << 11) as i64);
            *limb = _mm512_sub_epi64(_mm512_add_epi64(*limb, bias), other.0[index]);
        }
        reduce_limbs(self.0)
    }

    /// Returns the even lanes and the odd lanes of the concatenation of `self` and `other`.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn deinterleave(self, other: Self) -> (Self, Self) {
        let (mut even, mut odd) = (self, other);
        for index in 0..5 {
            (even.0[index], odd.0[index]) = deinterleave_words(self.0[index], other.0[index]);
        }
        (even, odd)
    }
}

#[inline]
#[target_feature(enable = "avx512f")]
fn deinterleave_words(first: __m512i, second: __m512i) -> (__m512i, __m512i) {
    (
        _mm512_permutex2var_epi64(first, _mm512_setr_epi64(0, 2, 4, 6, 8, 10, 12, 14), second),
        _mm512_permutex2var_epi64(first, _mm512_setr_epi64(1, 3, 5, 7, 9, 11, 13, 15), second),
    )
}

/// Transposes 8 by 8 words. Each round rotates the six bits of a word's index by one.
#[inline]
#[target_feature(enable = "avx512f")]
pub fn transpose_words(mut rows: [__m512i; 8]) -> [__m512i; 8] {
    for _ in 0..3 {
        let input = rows;
        for pair in 0..4 {
            (rows[pair], rows[pair + 4]) = deinterleave_words(input[2 * pair], input[2 * pair + 1]);
        }
    }
    rows
}
