//! Sums table entries with AVX-512 IFMA. One sum occupies all eight lanes, so a single signature
//! costs little more than one of many.

use std::arch::x86_64::_mm512_setzero_si512;

use kairn_protocol::prefetch_line;

use super::{
    field::Element,
    point::{Addends, CURVE_D},
    vector_field::{Reduced, Wide, load_words, transpose_words},
};

/// How many additions ahead the entries are prefetched. The tables exceed the L2 cache.
const PREFETCH_STEPS: usize = 3;

/// Proof that the processor has AVX-512F and AVX-512 IFMA.
#[derive(Clone, Copy)]
pub struct Ifma(());

impl Ifma {
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma"))
            .then_some(Self(()))
    }

    /// Returns `[x, y, z]` of the sum of each run of `step_count` elements of `addends`.
    #[expect(unsafe_code, reason = "the instruction set is chosen at run time")]
    pub fn sum_addends(self, addends: &[Addends], step_count: usize) -> Vec<[Element; 3]> {
        // SAFETY: the callee is safe code that needs only the two features that `detect` found.
        unsafe { sum_runs(addends, step_count) }
    }
}

/// Eight points in extended coordinates.
#[derive(Clone, Copy)]
struct Points {
    x: Wide,
    y: Wide,
    z: Wide,
    t: Wide,
}

#[target_feature(enable = "avx512f,avx512ifma")]
fn sum_runs(addends: &[Addends], step_count: usize) -> Vec<[Element; 3]> {
    let zero = Reduced::broadcast(Element::ZERO).widen();
    let one = Reduced::broadcast(Element::ONE).widen();
    let identity = Points { x: zero, y: one, z: one, t: zero };
    let run_count = addends.len() / step_count;
    let mut sums = Vec::with_capacity(run_count);
    addends.iter().take(PREFETCH_STEPS).for_each(prefetch_entries);
    for run in 0..run_count {
        let mut sum = identity;
        for index in run * step_count..(run + 1) * step_count {
            addends.get(index + PREFETCH_STEPS).into_iter().for_each(prefetch_entries);
            sum = add_entries(sum, &addends[index]);
        }
        sums.push(sum);
    }
    // Each round halves the lanes of a run, and packs two vectors into one.
    for _ in 0..3 {
        let pair_count = sums.len().div_ceil(2);
        for pair in 0..pair_count {
            sums[pair] =
                add_adjacent_lanes(sums[2 * pair], *sums.get(2 * pair + 1).unwrap_or(&identity));
        }
        sums.truncate(pair_count);
    }
    let mut results = Vec::with_capacity(8 * sums.len());
    for sum in sums {
        let (x, y, z) = (sum.x.reduce(), sum.y.reduce(), sum.z.reduce());
        for lane in 0..8 {
            results.push([x.extract_lane(lane), y.extract_lane(lane), z.extract_lane(lane)]);
        }
    }
    results.truncate(run_count);
    results
}

#[inline]
fn prefetch_entries(addends: &Addends) {
    for entry in addends.entries {
        prefetch_line(&entry.0, 0);
        prefetch_line(&entry.0, 64);
    }
}

#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn add_entries(points: Points, addends: &Addends) -> Points {
    let (mut first, mut second) = ([_mm512_setzero_si512(); 8], [_mm512_setzero_si512(); 8]);
    for (lane, entry) in addends.entries.iter().enumerate() {
        let halves = entry.0.as_chunks().0;
        (first[lane], second[lane]) = (load_words(&halves[0]), load_words(&halves[1]));
    }
    let (first, second) = (transpose_words(first), transpose_words(second));
    let sum = Reduced([first[0], first[1], first[2], first[3], first[4]]);
    let difference = Reduced([first[5], first[6], first[7], second[0], second[1]]);
    let product = Reduced([second[2], second[3], second[4], second[5], second[6]]);
    // Negating x exchanges y + x with y - x, and negates 2 d x y.
    let (sum, difference) = sum.swap_lanes(difference, addends.negation_mask);
    let a = points.y.subtract(points.x).multiply(difference);
    let b = points.y.add(points.x).multiply(sum);
    let c = points.t.reduce().multiply(product);
    finish_addition::<true>([a, b, c, points.z.add(points.z).widen()], addends.negation_mask)
}

/// Returns the sums of lanes `2 i` and `2 i + 1` of the concatenation of `first` and `second`.
#[target_feature(enable = "avx512f,avx512ifma")]
fn add_adjacent_lanes(first: Points, second: Points) -> Points {
    let ((x1, x2), (y1, y2)) = (first.x.deinterleave(second.x), first.y.deinterleave(second.y));
    let ((z1, z2), (t1, t2)) = (first.z.deinterleave(second.z), first.t.deinterleave(second.t));
    let a = y1.subtract(x1).multiply(y2.subtract(x2));
    let b = y1.add(x1).multiply(y2.add(x2));
    let c = t1.reduce().multiply(t2.add(t2)).reduce().multiply(Reduced::broadcast(CURVE_D));
    finish_addition::<false>([a, b, c, z1.reduce().multiply(z2.add(z2))], 0)
}

/// The names are those of `Point::add_point`. `c` is negated in the lanes of `negation_mask`.
/// `CAN_NEGATE` gives each caller its own instance, which the compiler then inlines.
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn finish_addition<const CAN_NEGATE: bool>([a, b, c, d]: [Wide; 4], negation_mask: u8) -> Points {
    let (e, h) = (b.subtract(a), b.add(a));
    let (f, g) = d.subtract(c).swap_lanes(d.add(c), if CAN_NEGATE { negation_mask } else { 0 });
    Points { x: e.multiply(f), y: g.multiply(h), z: f.multiply(g), t: e.multiply(h) }
}
