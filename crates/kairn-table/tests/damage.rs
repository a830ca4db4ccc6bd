//! A valid file with one damaged separator, quote or line end is refused, or gives the rows that it
//! states.

use std::io::Cursor;

use kairn_table::{InputError, Table};
use rand::{
    RngExt, SeedableRng,
    rngs::Xoshiro256PlusPlus,
    seq::{IndexedRandom, SliceRandom},
};

const COLUMNS: [&str; 3] = ["trade_id", "quantity", "amount"];
const NOTES: [&str; 8] = ["", "", "urgent", "12\"", "\"Beta\" fund", "a,b;c", "one\ntwo", "\nx"];
const FILE_COUNT: u64 = 50;

/// The values of [`COLUMNS`] in each row.
type Rows = Vec<[String; 3]>;

/// Returns the text of a valid file, its separator, and its rows.
fn generate_file(rng: &mut Xoshiro256PlusPlus) -> (String, char, Rows) {
    let separator = *[',', ';', '\t', '|'].choose(rng).unwrap();
    let line_end = *["\n", "\r\n", "\r"].choose(rng).unwrap();
    let quote_probability = *[0.0, 0.3, 1.0].choose(rng).unwrap();
    let mut order: Vec<usize> = (0..rng.random_range(3..6)).collect();
    order.shuffle(rng);
    let rows: Rows = (0..rng.random_range(2..6))
        .map(|index| {
            let [quantity, amount] = [(); 2].map(|()| rng.random_range(1..200_000).to_string());
            [format!("T{index}"), quantity, amount]
        })
        .collect();
    let mut text = String::new();
    for row in std::iter::once(None).chain(rows.iter().map(Some)) {
        let fields = order.iter().map(|&column| {
            let value = match row {
                None => COLUMNS.get(column).unwrap_or(&"note"),
                Some(row) => row.get(column).map_or(*NOTES.choose(rng).unwrap(), |it| it),
            };
            if value.contains([separator, '"', '\n']) || rng.random_bool(quote_probability) {
                format!("\"{}\"", value.replace('"', "\"\""))
            } else {
                value.to_owned()
            }
        });
        text += &(fields.collect::<Vec<_>>().join(&separator.to_string()) + line_end);
    }
    (text, separator, rows)
}

fn read_rows(text: &str) -> Result<Rows, InputError> {
    let source = Cursor::new(text.to_owned());
    let mut table = Table::from_reader("a.csv", source, &COLUMNS, &[], |_| false)?;
    let mut rows = Vec::new();
    while let Some(row) = table.read_row()? {
        let (quantity, amount) = (row.parse_amount(1)?, row.parse_amount(2)?);
        rows.push([row.get_text(0)?.to_owned(), quantity.to_string(), amount.to_string()]);
    }
    Ok(rows)
}

/// Returns whether `actual` differs from `expected` only by a character that is now part of an id,
/// such as a separator that was inserted between its quotes.
fn are_rows_stated(actual: &Rows, expected: &Rows, separator: char) -> bool {
    let remove_insertion = |[trade_id, quantity, amount]: &[String; 3]| {
        [trade_id.replacen([separator, '\n'], "", 1), quantity.clone(), amount.clone()]
    };
    actual.iter().map(remove_insertion).eq(expected.iter().cloned())
}

#[test]
fn file_with_one_damaged_character_is_refused_or_gives_its_rows() {
    let (mut refused_count, mut accepted_count) = (0, 0);
    for seed in 0..FILE_COUNT {
        let (text, separator, expected) = generate_file(&mut SeedableRng::seed_from_u64(seed));
        assert_eq!(read_rows(&text).as_ref(), Ok(&expected), "seed {seed}: {text:?}");
        let syntax = [separator, '"', '\r', '\n'];
        for offset in 0..=text.len() {
            let (before, after) = text.split_at(offset);
            let mut variants = Vec::from(syntax.map(|it| format!("{before}{it}{after}")));
            if let Some(rest) = after.strip_prefix(syntax) {
                variants.push(format!("{before}{rest}"));
                variants.extend(syntax.map(|it| format!("{before}{it}{rest}")));
            }
            if after.starts_with('"') {
                variants.push(format!("{before} {after}"));
            }
            for damaged in variants {
                match read_rows(&damaged) {
                    Ok(actual) => {
                        let is_stated = are_rows_stated(&actual, &expected, separator);
                        assert!(is_stated, "seed {seed}: {damaged:?} gives {actual:?}");
                        accepted_count += 1;
                    }
                    Err(error) => {
                        assert!(error.line.is_some(), "seed {seed}: {damaged:?}: {error}");
                        refused_count += 1;
                    }
                }
            }
        }
    }
    assert!(refused_count > accepted_count && accepted_count > 0);
}

#[test]
fn separator_in_a_sentence_does_not_make_a_line_of_a_note_a_row() {
    let read_file = |note: &str| {
        read_rows(&format!("trade_id,note,quantity,amount\nT1,\"{note}\",1,2\nT2,late,3,4\n"))
    };
    assert_eq!(read_file("Price, size, date.\nCall Bob, then Al").unwrap().len(), 2);
    for note in [",5,6\nT3,", ", 5, 6\nT3, ", "Alpha,5,6\nT3,Beta", "a,5,6\nT3, b,7,8\nT4, c"] {
        let error = read_file(note).unwrap_err().to_string();
        assert!(error.contains("line 2") && error.contains("another row"), "{error}");
    }
}
