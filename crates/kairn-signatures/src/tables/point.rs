//! Points of edwards25519, `-x^2 + y^2 = 1 + d x^2 y^2`, and the tables of their multiples.
//!
//! Addition follows Hisil, Wong, Carter and Dawson (2008), section 3.1. The formulas are complete
//! on this curve: they also hold for equal points, the identity and points of small order.

use curve25519_dalek::{EdwardsPoint, Scalar};

use super::field::{Element, invert_elements};

/// -121665 / 121666.
pub const CURVE_D: Element = Element([
    929_955_233_495_203,
    466_365_720_129_213,
    1_662_059_464_998_953,
    2_033_849_074_728_123,
    1_442_794_654_840_575,
]);

/// Extended coordinates: the point is `(x / z, y / z)`, and `t = x y / z`.
#[derive(Clone, Copy)]
struct Point {
    x: Element,
    y: Element,
    z: Element,
    t: Element,
}

impl Point {
    /// The library does not expose coordinates, so this decompresses its canonical encoding.
    fn from_library(point: EdwardsPoint) -> Option<Self> {
        let bytes = point.compress().0;
        let (y, z) = (Element::from_bytes(&bytes), Element::ONE);
        let root = ((y * y - z) * (CURVE_D * y * y + z).invert()?).find_square_root()?;
        let x = if root.is_odd() == (bytes[31] >> 7 == 1) { root } else { Element::ZERO - root };
        Some(Self { x, y, z, t: x * y })
    }

    fn add_point(self, other: Self) -> Self {
        let a = (self.y - self.x) * (other.y - other.x);
        let b = (self.y + self.x) * (other.y + other.x);
        let c = self.t * other.t * (CURVE_D + CURVE_D);
        let d = self.z * (other.z + other.z);
        let (e, f, g, h) = (b - a, d - c, d + c, b + a);
        Self { x: e * f, y: g * h, z: f * g, t: e * h }
    }
}

/// Returns the canonical encodings of points with coordinates `[x, y, z]`, unless a `z` is zero.
pub fn compress_points(points: &[[Element; 3]]) -> Option<Vec<[u8; 32]>> {
    let inverses = invert_elements(&Vec::from_iter(points.iter().map(|[_, _, z]| *z)))?;
    let encodings = points.iter().zip(inverses).map(|([x, y, _], inverse)| {
        let mut bytes = (*y * inverse).to_bytes();
        bytes[31] |= u8::from((*x * inverse).is_odd()) << 7;
        bytes
    });
    Some(encodings.collect())
}

/// The limbs of `y + x`, `y - x` and `2 d x y` of an affine point, and one word of padding.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub struct TableEntry(pub [u64; 16]);

static IDENTITY_ENTRY: TableEntry = TableEntry([1, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0]);

/// Eight points to add, one for each lane of a vector.
#[derive(Clone, Copy)]
pub struct Addends<'a> {
    pub entries: [&'a TableEntry; 8],
    /// Bit `i` is set if `entries[i]` is to be subtracted.
    pub negation_mask: u8,
}

/// For a point `P`, the multiples `m * 2^(WIDTH * window) * P` with `m` in `1..=2^(WIDTH - 1)`.
/// `WIDTH` is 4 or 8.
pub struct Multiples<const WIDTH: usize>(Vec<TableEntry>);

impl<const WIDTH: usize> Multiples<WIDTH> {
    const WINDOW_COUNT: usize = 256 / WIDTH;
    const WINDOW_LENGTH: usize = 1 << (WIDTH - 1);
    /// The number of [`Addends`] for one scalar.
    pub const STEP_COUNT: usize = Self::WINDOW_COUNT / 8;

    pub fn build(point: EdwardsPoint) -> Option<Self> {
        let mut base = Point::from_library(point)?;
        let mut points = Vec::with_capacity(Self::WINDOW_COUNT * Self::WINDOW_LENGTH);
        for _ in 0..Self::WINDOW_COUNT {
            let mut multiple = base;
            points.push(multiple);
            for _ in 1..Self::WINDOW_LENGTH {
                multiple = multiple.add_point(base);
                points.push(multiple);
            }
            base = multiple.add_point(multiple);
        }
        let inverses = invert_elements(&Vec::from_iter(points.iter().map(|point| point.z)))?;
        let entries = points.iter().zip(inverses).map(|(point, inverse)| {
            let (x, y) = (point.x * inverse, point.y * inverse);
            let mut words = [0; 16];
            let coordinates = [(y + x).0, (y - x).0, (x * y * (CURVE_D + CURVE_D)).0];
            words[..15].copy_from_slice(coordinates.as_flattened());
            TableEntry(words)
        });
        Some(Self(entries.collect()))
    }

    /// Appends [`Self::STEP_COUNT`] addends whose sum is `scalar * P`: an entry for each signed digit.
    /// A scalar is below 2^253, so its highest digit has no carry.
    pub fn select_addends<'a>(&'a self, scalar: &Scalar, output: &mut Vec<Addends<'a>>) {
        let (bytes, mut carry) = (scalar.as_bytes(), 0);
        for step in 0..Self::STEP_COUNT {
            let mut addends = Addends { entries: [&IDENTITY_ENTRY; 8], negation_mask: 0 };
            for lane in 0..8 {
                let window = 8 * step + lane;
                let bits = usize::from(bytes[window * WIDTH / 8]) >> (window * WIDTH % 8);
                let value = bits % (1 << WIDTH) + carry;
                carry = usize::from(value > Self::WINDOW_LENGTH);
                let magnitude = value.min((1 << WIDTH) - value);
                let entry = &self.0[window * Self::WINDOW_LENGTH + magnitude.saturating_sub(1)];
                addends.entries[lane] =
                    std::hint::select_unpredictable(magnitude == 0, &IDENTITY_ENTRY, entry);
                addends.negation_mask |= (carry as u8) << lane;
            }
            output.push(addends);
        }
    }
}
