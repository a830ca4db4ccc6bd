//! The tests of the vector code have nothing to run on a processor without AVX-512 IFMA.

use std::{array, cell::Cell};

use curve25519_dalek::{EdwardsPoint, constants::EIGHT_TORSION};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::{
    field::{Element, LIMB_MASK, MODULUS, invert_elements},
    point::CURVE_D,
    *,
};
use crate::test_items::{
    TestKey, compute_challenge, generate_scalar, run_rounds, sign_with_scalar,
};

/// An independent model of the field: a residue in two words, with bitwise multiplication.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
struct Residue {
    high: u128,
    low: u128,
}

impl Residue {
    const ZERO: Self = Self { high: 0, low: 0 };
    const MODULUS: Self = Self { high: u128::MAX >> 1, low: u128::MAX - 18 };

    fn add_residue(self, other: Self) -> Self {
        let (low, carry) = self.low.overflowing_add(other.low);
        let sum = Self { high: self.high + other.high + u128::from(carry), low };
        if sum < Self::MODULUS {
            return sum;
        }
        let (low, borrow) = sum.low.overflowing_sub(Self::MODULUS.low);
        Self { high: sum.high - Self::MODULUS.high - u128::from(borrow), low }
    }

    fn multiply_by_limbs(self, limbs: [u64; 5]) -> Self {
        (0..4 * 51 + 64usize).rev().fold(Self::ZERO, |sum, bit| {
            let set_limbs = (0..5).filter(|index| {
                bit.checked_sub(51 * index)
                    .is_some_and(|it| it < 64 && limbs[*index] >> it & 1 == 1)
            });
            set_limbs.fold(sum.add_residue(sum), |sum, _| sum.add_residue(self))
        })
    }

    fn from_limbs(limbs: [u64; 5]) -> Self {
        Self { high: 0, low: 1 }.multiply_by_limbs(limbs)
    }
}

/// Also asserts the limb bound of `element`, and its encoding.
fn convert_element(element: Element) -> Residue {
    assert!(element.0.iter().all(|limb| *limb < 1 << 52), "{element:?} has a limb of over 52 bits");
    let residue = Residue::from_limbs(element.0);
    let bytes = [residue.low.to_le_bytes(), residue.high.to_le_bytes()].concat();
    assert_eq!(element.to_bytes()[..], bytes, "{element:?}");
    assert_eq!(Element::from_bytes(&element.to_bytes()), element);
    residue
}

/// Returns limbs below `2^bit_count`, most of them at a limit.
fn generate_limbs(rng: &mut ChaCha8Rng, bit_count: u32) -> [u64; 5] {
    let maximum = (1 << bit_count) - 1;
    match rng.random_range(0..8) {
        0 => [0; 5],
        1 | 2 => [maximum; 5],
        3 => {
            let mut limbs = MODULUS.map(|limb| limb << rng.random_range(0..8).min(1));
            limbs[0] = limbs[0] - 2 + rng.random_range(0..22);
            limbs
        }
        4 => [MODULUS[0] - 2 + rng.random_range(0..24), LIMB_MASK, LIMB_MASK, LIMB_MASK, LIMB_MASK],
        _ => array::from_fn(|_| {
            let choices = [0, 1, LIMB_MASK, LIMB_MASK + 1, maximum, rng.random_range(0..=maximum)];
            choices[rng.random_range(0..8).min(5)]
        }),
    }
}

#[test]
fn curve_constant_has_its_defined_value() {
    let create_element = |value| Element([value, 0, 0, 0, 0]);
    assert_eq!(CURVE_D * create_element(121_666) + create_element(121_665), Element::ZERO);
}

#[test]
fn scalar_field_equals_the_model_at_the_limb_bounds() {
    run_rounds(|rng| {
        for _ in 0..100 {
            let [left, right] = array::from_fn(|_| Element(generate_limbs(rng, 52)));
            let (left_model, right_model) = (convert_element(left), convert_element(right));
            assert_eq!(convert_element(left + right), left_model.add_residue(right_model));
            assert_eq!(convert_element(left - right).add_residue(right_model), left_model);
            assert_eq!(convert_element(left * right), left_model.multiply_by_limbs(right.0));
            let square = left.square_repeatedly(1);
            assert_eq!(convert_element(square), left_model.multiply_by_limbs(left.0));
            assert!(square.find_square_root().is_some());
            match invert_elements(&[left, right]) {
                Some(it) => assert_eq!([it[0] * left, it[1] * right], [Element::ONE; 2]),
                None => assert!([left_model, right_model].contains(&Residue::ZERO)),
            }
        }
    });
}

#[test]
#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "the instruction set is chosen at run time")]
fn vector_field_equals_the_model_at_the_limb_bounds() {
    use super::vector_field::{Reduced, Wide, load_words};

    #[target_feature(enable = "avx512f,avx512ifma")]
    fn check_operations(rng: &mut ChaCha8Rng) {
        let inputs: [[[u64; 5]; 8]; 4] =
            [52, 52, 61, 61].map(|bit_count| array::from_fn(|_| generate_limbs(rng, bit_count)));
        let [a, b, c, d] =
            inputs.map(|lanes| array::from_fn(|limb| load_words(&lanes.map(|it| it[limb]))));
        let product = Reduced(a).multiply(Reduced(b));
        for lane in 0..8 {
            let convert_lane = |vector: Reduced| convert_element(vector.extract_lane(lane));
            let [a_model, _, c_model, d_model] = inputs.map(|it| Residue::from_limbs(it[lane]));
            assert!(Reduced(product.0).extract_lane(lane).0.iter().all(|limb| *limb < 267 << 52));
            assert_eq!(convert_lane(product.reduce()), a_model.multiply_by_limbs(inputs[1][lane]));
            assert_eq!(convert_lane(Wide(c).reduce()), c_model);
            assert_eq!(convert_lane(Wide(c).add(Wide(d))), c_model.add_residue(d_model));
            assert_eq!(convert_lane(Wide(c).subtract(Wide(d))).add_residue(d_model), c_model);
        }
    }

    if Ifma::detect().is_some() {
        // SAFETY: `detect` found both features.
        run_rounds(|rng| (0..20).for_each(|_| unsafe { check_operations(rng) }));
    }
}

/// Limbs of `2^52 - 1` do not reach the bounds, because the low half of their product is 1. The
/// product of `2^52 - 2^26 - 1` and `2^52 - 2^26 + 1` has both halves within 2^27 of 2^52.
#[test]
#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "the instruction set is chosen at run time")]
fn vector_product_is_exact_at_the_bound_of_every_limb() {
    use super::vector_field::Reduced;

    #[target_feature(enable = "avx512f,avx512ifma")]
    fn check_product() {
        let [left, right] = [-1, 1].map(|it| Element([((1i64 << 52) - (1 << 26) + it) as u64; 5]));
        let product = Reduced::broadcast(left).multiply(Reduced::broadcast(right));
        let limbs = Reduced(product.0).extract_lane(0).0;
        assert_eq!(limbs.map(|limb| (limb >> 52) + 1), [267, 213, 159, 105, 51]);

        let convert_lane = |vector: Reduced| convert_element(vector.extract_lane(0));
        let expected = convert_element(left).multiply_by_limbs(right.0);
        assert_eq!(convert_lane(product.reduce()), expected);
        assert_eq!(convert_lane(product.add(product)), expected.add_residue(expected));
        let negation = Reduced::broadcast(Element::ZERO).widen().subtract(product);
        assert_eq!(convert_lane(negation).add_residue(expected), Residue::ZERO);
    }

    if Ifma::detect().is_some() {
        // SAFETY: `detect` found both features.
        unsafe { check_product() }
    }
}

#[test]
fn compression_fails_if_any_z_is_a_multiple_of_the_modulus() {
    let identity = [Element::ZERO, Element::ONE, Element::ONE];
    assert_eq!(compress_points(&[identity; 3]), Some(vec![Element::ONE.to_bytes(); 3]));
    for (multiple, index) in (0..3).flat_map(|multiple| (0..3).map(move |it| (multiple, it))) {
        let mut points = [identity; 3];
        points[index][2] = Element(MODULUS.map(|limb| multiple * limb));
        assert_eq!(compress_points(&points), None, "z = {multiple} p at index {index}");
    }
}

/// Returns keys of every kind that has a table, with their points.
fn generate_tables(rng: &mut ChaCha8Rng) -> Vec<(TestKey, EdwardsPoint, KeyTable)> {
    let keys = std::iter::repeat_with(|| TestKey::generate(rng)).filter_map(|key| {
        let (point, table) = (CompressedEdwardsY(key.key.0).decompress(), KeyTable::build(key.key));
        assert_eq!(point.is_some(), table.is_some(), "{:?}", key.key);
        Some((key, point?, table?))
    });
    keys.take(16).collect()
}

fn compute_expected(response: Scalar, challenge: Scalar, key: EdwardsPoint) -> [u8; 32] {
    EdwardsPoint::vartime_double_scalar_mul_basepoint(&challenge, &-key, &response).compress().0
}

#[test]
fn sums_equal_those_of_the_library_for_boundary_scalars() {
    let Some(backend) = TableBackend::detect() else { return };
    run_rounds(|rng| {
        let tables = generate_tables(rng);
        for length in 0..=17 {
            let terms = (0..length).map(|_| {
                (generate_scalar(rng), generate_scalar(rng), &tables[rng.random_range(0..16)])
            });
            let terms = Vec::from_iter(terms);
            let expected = terms.iter().map(|(s, k, key)| compute_expected(*s, *k, key.1));
            let actual = backend.compute_commitments(terms.iter().map(|it| (it.0, it.1, &it.2.2)));
            assert_eq!(actual, Some(expected.collect()));
        }
    });
}

/// A repeated byte gives each digit to all windows but the highest, which gets its own values.
#[test]
fn sums_equal_those_of_the_library_for_every_reachable_table_entry() {
    let Some(backend) = TableBackend::detect() else { return };
    let key = ED25519_BASEPOINT_POINT * Scalar::from(7u8).invert() + EIGHT_TORSION[1];
    let table = KeyTable::build(PublicKey(key.compress().0)).unwrap();
    let scalars = (0..=u8::MAX).map(|byte| {
        let mut bytes = [byte; 32];
        bytes[31] &= 0x0f;
        Scalar::from_canonical_bytes(bytes).unwrap()
    });
    let scalars = Vec::from_iter(scalars.chain([-Scalar::ONE]));
    let actual = backend.compute_commitments(scalars.iter().map(|it| (*it, *it, &table)));
    assert_eq!(actual, Some(scalars.iter().map(|it| compute_expected(*it, *it, key)).collect()));
}

/// The equation holds for the table's point, so only the comparison of the keys prevents a match.
#[test]
fn signature_never_matches_the_table_of_another_key() {
    let Some(backend) = TableBackend::detect() else { return };
    let (own_item, other_item) = (sign_with_scalar(2, 2), sign_with_scalar(3, 2));
    let table = KeyTable::build(own_item.0).unwrap();
    let inputs = [(&own_item, &table), (&other_item, &table)];
    assert_eq!(backend.match_signatures(&inputs), [true, false]);
}

/// The fallback to the library would hide a missed match, so this asserts both directions.
#[test]
fn signature_matches_exactly_if_the_cofactorless_equation_holds_at_every_batch_length() {
    let Some(backend) = TableBackend::detect() else { return };
    // The counts of invalid signatures, of valid ones that do not match, and of matches.
    let outcome_counts: [Cell<usize>; 3] = Default::default();
    run_rounds(|rng| {
        let tables = generate_tables(rng);
        let cases = (0..2 * CHUNK_LENGTH + 9).map(|_| {
            let (test_key, point, table) = &tables[rng.random_range(0..16)];
            let item @ (key, digest, signature) = test_key.generate_item(rng);
            let challenge = compute_challenge(key, digest, &signature.0[..32]);
            let response = Scalar::from_canonical_bytes(*signature.0.last_chunk().unwrap());
            let is_match = response
                .into_option()
                .is_some_and(|it| compute_expected(it, challenge, *point) == signature.0[..32]);
            let is_valid = key.verify(&digest, &signature);
            assert!(is_valid || !is_match, "{item:?} matches, but is invalid");
            outcome_counts[usize::from(is_valid) + usize::from(is_match)].update(|it| it + 1);
            ((item, table), is_match)
        });
        let (items, expected): (Vec<_>, Vec<_>) = cases.unzip();
        let inputs = Vec::from_iter(items.iter().map(|(item, table)| (item, *table)));
        for start in 0..=inputs.len() {
            assert_eq!(backend.match_signatures(&inputs[start..]), expected[start..]);
        }
    });
    println!("invalid, valid without a match, matched: {outcome_counts:?}");
    assert!(outcome_counts.iter().all(|count| count.get() > 0));
}
