//! Numbers of uneven size, each stored in the narrowest of four widths, which its *class* names.

use crate::packing::count_bits;

pub(crate) const CLASS_BITS: u32 = 2;
pub(crate) const CLASS_COUNT: usize = 1 << CLASS_BITS;

/// By class, in ascending order.
pub(crate) type Widths = [u8; CLASS_COUNT];

/// Returns the width that the class at `index` of the adjacent `classes` names.
#[inline(always)]
pub(crate) fn get_width(widths: &[Widths], classes: u64, index: usize) -> u32 {
    widths[index][(classes >> (index as u32 * CLASS_BITS)) as usize % CLASS_COUNT].into()
}

pub(crate) fn are_widths_valid(widths: &[Widths]) -> bool {
    widths.as_flattened().iter().all(|width| u32::from(*width) <= u64::BITS)
}

/// Counts sample values by their number of bits.
#[derive(Clone, Copy)]
pub(crate) struct WidthHistogram([u32; u64::BITS as usize + 1]);

impl Default for WidthHistogram {
    fn default() -> Self {
        Self([0; _])
    }
}

impl WidthHistogram {
    #[inline]
    pub fn add_value(&mut self, value: u64) {
        self.0[count_bits(value) as usize] += 1;
    }

    /// Starts with `max_width` alone, and three times adds the width that saves the most bits.
    pub fn choose_widths(&self, max_width: u32) -> Widths {
        let mut widths = [max_width as u8; CLASS_COUNT];
        for _ in 1..CLASS_COUNT {
            let (mut class, mut count, mut best) = (0, 0, (0, max_width as u8));
            for width in 0..max_width as u8 {
                count += u64::from(self.0[usize::from(width)]);
                while widths[class] <= width {
                    (class, count) = (class + 1, 0);
                }
                best = best.max((count * u64::from(widths[class] - width), width));
            }
            // The last two widths are both `max_width`.
            widths[CLASS_COUNT - 1] = best.1;
            widths.sort_unstable();
        }
        widths
    }
}

/// Finds the classes of `N` values without a branch.
pub(crate) struct Classifier<const N: usize>([[(u8, u8); u64::BITS as usize + 1]; N]);

impl<const N: usize> Classifier<N> {
    pub fn new(widths: [Widths; N]) -> Self {
        Self(widths.map(|widths| {
            std::array::from_fn(|bit_count| {
                let class = widths.partition_point(|width| usize::from(*width) < bit_count);
                (class as u8, widths[class.min(CLASS_COUNT - 1)])
            })
        }))
    }

    /// Returns the adjacent classes, and the widths. Each value must fit its largest width.
    #[inline(always)]
    pub fn classify_values(&self, values: [u64; N]) -> (u64, [u32; N]) {
        let (mut classes, mut widths) = (0, [0; N]);
        for index in 0..N {
            let (class, width) = self.0[index][count_bits(values[index]) as usize];
            classes |= u64::from(class) << (index as u32 * CLASS_BITS);
            widths[index] = width.into();
        }
        (classes, widths)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn widths_follow_the_frequent_lengths_and_include_the_largest() {
        let mut histogram = WidthHistogram::default();
        assert_eq!(histogram.choose_widths(0), [0; 4]);
        for (bit_count, value_count) in [(3, 50), (9, 1), (10, 100), (20, 30)] {
            histogram.0[bit_count] = value_count;
        }
        let widths = histogram.choose_widths(63);
        assert_eq!(widths, [3, 10, 20, 63]);
        let classified = Classifier::new([widths; 3]).classify_values([7, 8, 1 << 20]);
        assert_eq!(classified, (0b11_01_00, [3, 10, 63]));
    }
}
