//! Integers modulo p = 2^255 - 19, in five limbs of radix 2^51. Nothing here takes constant time,
//! so it must never process a secret.

use std::{
    array,
    ops::{Add, Mul, Sub},
};

pub const LIMB_MASK: u64 = (1 << 51) - 1;
pub const MODULUS: [u64; 5] = [LIMB_MASK - 18, LIMB_MASK, LIMB_MASK, LIMB_MASK, LIMB_MASK];

/// Invariant: every limb is below 2^52. Every operation requires and preserves it.
#[derive(Clone, Copy, Debug)]
pub struct Element(pub [u64; 5]);

impl Element {
    pub const ZERO: Self = Self([0; 5]);
    pub const ONE: Self = Self([1, 0, 0, 0, 0]);

    /// Accepts any limbs. Those of the result are below 2^51 + 19 * 2^13.
    #[inline(always)]
    pub fn reduce_limbs(limbs: [u64; 5]) -> Self {
        Self(array::from_fn(|index| {
            let carry = if index == 0 { 19 * (limbs[4] >> 51) } else { limbs[index - 1] >> 51 };
            (limbs[index] & LIMB_MASK) + carry
        }))
    }

    /// Ignores the highest bit of `bytes`.
    pub fn from_bytes(bytes: &[u8; 32]) -> Self {
        Self([(0, 0), (6, 3), (12, 6), (19, 1), (24, 12)].map(|(offset, shift)| {
            u64::from_le_bytes(array::from_fn(|index| bytes[offset + index])) >> shift & LIMB_MASK
        }))
    }

    /// Returns the canonical encoding, which is below p.
    pub fn to_bytes(self) -> [u8; 32] {
        // The reduced value is below 2p. It is at least p exactly if adding 19 carries into bit 255.
        let mut limbs = Self::reduce_limbs(self.0).0;
        limbs[0] += 19 * limbs.iter().fold(19, |carry, limb| (limb + carry) >> 51);
        for index in 0..4 {
            limbs[index + 1] += limbs[index] >> 51;
        }
        let [a, b, c, d, e] = limbs.map(|limb| limb & LIMB_MASK);
        let words = [a | b << 51, b >> 13 | c << 38, c >> 26 | d << 25, d >> 39 | e << 12];
        let words = words.map(u64::to_le_bytes);
        array::from_fn(|index| words[index / 8][index % 8])
    }

    pub fn is_odd(self) -> bool {
        self.to_bytes()[0] & 1 == 1
    }

    /// Each of `columns` must be below 2^112, and the last below 2^107.
    #[inline(always)]
    fn reduce_columns(mut columns: [u128; 5]) -> Self {
        for index in 0..4 {
            columns[index + 1] += u128::from((columns[index] >> 51) as u64);
        }
        let [a, b, c, d, e] = columns.map(|column| column as u64 & LIMB_MASK);
        let a = a + 19 * (columns[4] >> 51) as u64;
        Self([a & LIMB_MASK, b + (a >> 51), c, d, e])
    }

    /// Returns `self^(2^count)`. The columns are those of a multiplication, with equal products merged.
    pub fn square_repeatedly(self, count: u32) -> Self {
        (0..count).fold(self, |Self([a, b, c, d, e]), _| {
            let multiply = |left: u64, right: u64| u128::from(left) * u128::from(right);
            Self::reduce_columns([
                multiply(a, a) + multiply(2 * b, 19 * e) + multiply(2 * c, 19 * d),
                multiply(2 * a, b) + multiply(2 * c, 19 * e) + multiply(d, 19 * d),
                multiply(2 * a, c) + multiply(b, b) + multiply(2 * d, 19 * e),
                multiply(2 * a, d) + multiply(2 * b, c) + multiply(e, 19 * e),
                multiply(2 * a, e) + multiply(2 * b, d) + multiply(c, c),
            ])
        })
    }

    /// Returns `self^(2^250 - 1)` and `self^11`. Each `ones_n` is `self^(2^n - 1)`.
    fn compute_powers(self) -> (Self, Self) {
        let square = self * self;
        let ninth = square.square_repeatedly(2) * self;
        let eleventh = ninth * square;
        let ones_5 = eleventh * eleventh * ninth;
        let ones_10 = ones_5.square_repeatedly(5) * ones_5;
        let ones_20 = ones_10.square_repeatedly(10) * ones_10;
        let ones_40 = ones_20.square_repeatedly(20) * ones_20;
        let ones_50 = ones_40.square_repeatedly(10) * ones_10;
        let ones_100 = ones_50.square_repeatedly(50) * ones_50;
        let ones_200 = ones_100.square_repeatedly(100) * ones_100;
        (ones_200.square_repeatedly(50) * ones_50, eleventh)
    }

    /// Returns `self^(p - 2)`, or `None` if that is not the inverse, as for zero.
    pub fn invert(self) -> Option<Self> {
        let (ones_250, eleventh) = self.compute_powers();
        Some(ones_250.square_repeatedly(5) * eleventh).filter(|it| *it * self == Self::ONE)
    }

    /// Returns either square root, if there is one.
    pub fn find_square_root(self) -> Option<Self> {
        // The root is `self^((p + 3) / 8)`, or that times `2^((p - 1) / 4)`, which is a root of -1.
        let root = self.compute_powers().0.square_repeatedly(2) * self * self;
        let imaginary_unit =
            Self([2, 0, 0, 0, 0]).compute_powers().0.square_repeatedly(3) * Self([8, 0, 0, 0, 0]);
        [root, root * imaginary_unit].into_iter().find(|it| *it * *it == self)
    }
}

/// Inverts all of `values` with one inversion. Returns `None` if any is zero.
pub fn invert_elements(values: &[Element]) -> Option<Vec<Element>> {
    let (mut results, mut product) = (Vec::with_capacity(values.len()), Element::ONE);
    for value in values {
        results.push(product);
        product = product * *value;
    }
    let mut inverse = product.invert()?;
    for (result, value) in results.iter_mut().zip(values).rev() {
        (*result, inverse) = (inverse * *result, inverse * *value);
    }
    Some(results)
}

impl PartialEq for Element {
    fn eq(&self, other: &Self) -> bool {
        self.to_bytes() == other.to_bytes()
    }
}

impl Add for Element {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self::reduce_limbs(array::from_fn(|index| self.0[index] + other.0[index]))
    }
}

impl Sub for Element {
    type Output = Self;

    /// Adds 4p first, whose limbs exceed 2^52.
    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self::reduce_limbs(array::from_fn(|i| self.0[i] + 4 * MODULUS[i] - other.0[i]))
    }
}

impl Mul for Element {
    type Output = Self;

    /// 2^255 is 19 modulo p, so a column is below 77 * 2^104, and the last below 5 * 2^104.
    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        let mut columns = [0; 5];
        for (i, left) in self.0.into_iter().enumerate() {
            for (j, right) in other.0.into_iter().enumerate() {
                let right = if i + j < 5 { right } else { 19 * right };
                columns[(i + j) % 5] += u128::from(left) * u128::from(right);
            }
        }
        Self::reduce_columns(columns)
    }
}
