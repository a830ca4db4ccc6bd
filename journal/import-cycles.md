# Import cycles

## Problem

A review of 0.6.0 found 39 import cycles in 15 of 18 crates, and a test guarded only `kairn-consensus`. The replica's was the worst: 25 files then, and 39 after the work on rules 6,
around a `Node` of over 40 fields. No file in such a cycle can be read before the others.

Nearly all had one cause. A file defined a piece of state, and also functions that take the whole `Node`, `Book` or `Admission`, which has that state as a field.

## Options

| option | result |
|---|---|
| Pass each task only the fields that it uses | Not built. Most tasks of the replica use consensus, the directory and the stages' progress, so each signature would repeat much of `Node`. |
| Move the fields' types into their owner's file | Used where the type is a few lines, as in the directory. Elsewhere the owner would grow by hundreds of lines. |
| Give the state a file of its own, below both the owner and the functions | Chosen. The replica's cycle had 17 imports against the best order of its files, and only one function changed its signature. |

`Node` also got three parts that import nothing of the replica's tasks: `Progress`, `Health` and `Telemetry`.

## What it costs, and what stays

- A feature such as splits now has two files, and some fields that were private to one file are visible to its module.
- Tasks still receive the whole `Node`. The check shows the order of the files, not which fields a task uses.
- `kairn-testkit` and the `legacy` modules of the ledger and of netting keep their cycles. The latter must replay old history unchanged, so nobody edits them.
- The tool counted `pub(in crate::module)` as an import, which had put 8 files too many into one cycle of storage, and 8 into one of the ledger. It still misses a path such as `super::NAME` outside a `use`.
