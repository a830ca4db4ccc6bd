//! Keeps `docs/guarantees.md` from citing a test that was renamed or removed.

use std::{fs, path::Path};

fn read_sources(directory: &Path) -> String {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let read_path = |path: &Path| match path.extension() {
        _ if path.is_dir() => read_sources(path),
        Some(extension) if extension == "rs" => fs::read_to_string(path).unwrap(),
        _ => String::new(),
    };
    paths.map(|path| read_path(&path)).collect()
}

#[test]
fn every_cited_test_exists() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let document = fs::read_to_string(root.join("docs/guarantees.md")).unwrap();
    let citations = document.split('`').filter_map(|code| code.split_once("::"));
    let citations = Vec::from_iter(citations.filter(|(_, test_name)| *test_name != "NAME"));
    assert!(!citations.is_empty());
    for (crate_suffix, test_name) in citations {
        let crate_name = if crate_suffix == "kairn" {
            "kairn".to_owned()
        } else {
            format!("kairn-{crate_suffix}")
        };
        let sources = read_sources(&root.join("crates").join(&crate_name));
        assert!(sources.contains(&format!("fn {test_name}()")), "{crate_name} has no {test_name}");
    }
}
