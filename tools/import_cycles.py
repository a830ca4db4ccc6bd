#!/usr/bin/env python3
"""Find the cycles among the `use` declarations of a Rust crate's source files.

Prints the files of each cycle, and exits with 1 if there is any. A `pub use` is not a dependency:
a name that it exports counts for the file that defines it. Inline test modules and
visibilities are ignored.
"""

import argparse
import re
import sys
from collections.abc import Iterator
from pathlib import Path

ModulePath = tuple[str, ...]


def expand_use_tree(tree: str) -> Iterator[ModulePath]:
    """Yield each path of a use tree such as `a::{b, c::{d, e}}`."""
    prefixes: list[ModulePath] = [()]
    path: ModulePath = ()
    for token in re.findall(r"\w+|[{},*]", re.sub(r"\bas \w+", "", tree) + ","):
        if token == "{":
            prefixes.append(prefixes[-1] + path)
            path = ()
        elif token in ",}":
            if path:
                yield prefixes[-1] + path
            path = ()
            if token == "}":
                prefixes.pop()
        else:
            path += (token,)


class Crate:
    def __init__(self, source_directory: Path) -> None:
        self.sources: dict[ModulePath, str] = {}
        for file in source_directory.rglob("*.rs"):
            module = file.relative_to(source_directory).with_suffix("").parts
            source = file.read_text().partition("#[cfg(test)]\nmod tests {")[0]
            is_root = module[-1] in ("mod", "lib", "main")
            self.sources[module[:-1] if is_root else module] = re.sub(r"//.*", "", source)

    def iterate_uses(self, module: ModulePath, visibility_pattern: str) -> Iterator[ModulePath]:
        """Yield the absolute path of each item of this crate that `module` names in a `use`."""
        pattern = rf"^\s*{visibility_pattern}use ([^;]+);"
        for tree in re.findall(pattern, self.sources[module], re.MULTILINE):
            for path in expand_use_tree(tree):
                if path[0] == "crate":
                    yield path[1:]
                elif path[0] == "super":
                    depth = path.count("super")
                    yield module[:-depth] + path[depth:]
                elif path[0] == "self":
                    yield module + path[1:]
                elif module + path[:1] in self.sources:
                    yield module + path

    def find_defining_module(self, path: ModulePath) -> ModulePath:
        module = max((known for known in self.sources if path[: len(known)] == known), key=len)
        for used in self.iterate_uses(module, r"(?:pub(?:\(.*?\))? )?"):
            if used != path and used[-1:] == path[len(module) : len(module) + 1]:
                return self.find_defining_module(used)
        return module

    def list_imports(self, module: ModulePath) -> set[ModulePath]:
        pattern = r"(?<!use )(?<!pub\(in )\bcrate::(\w+(?:::\w+)*)"
        inline_paths = re.findall(pattern, self.sources[module])
        paths = [*self.iterate_uses(module, ""), *(tuple(it.split("::")) for it in inline_paths)]
        return {self.find_defining_module(path) for path in paths} - {module}


def find_cycles(source_directory: Path) -> list[list[str]]:
    """Return the modules of each strongly connected component that has more than one."""
    crate = Crate(source_directory)
    reachable = {module: crate.list_imports(module) for module in crate.sources}
    for intermediate, targets in reachable.items():
        for modules in reachable.values():
            if intermediate in modules:
                modules |= targets
    cycles = {
        frozenset(other for other in modules if module in reachable[other])
        for module, modules in reachable.items()
        if module in modules
    }
    return sorted(sorted("::".join(("crate", *module)) for module in cycle) for cycle in cycles)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source_directory", type=Path, help="such as crates/kairn-consensus/src")
    cycles = find_cycles(parser.parse_args().source_directory)
    for cycle in cycles:
        print(f"{len(cycle)} files: {', '.join(cycle)}")
    return 1 if cycles else 0


if __name__ == "__main__":
    sys.exit(main())
